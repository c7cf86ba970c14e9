# O305: reconciled addition counts again at its webhook

Status: fixed.

A tester (a model) found it. After a restore, a step's `add` of 70 is reconciled with its id and key. The provider's event with that id then adds 70 again. So it goes after `import`.

**Cause.** `partWithID` in `internal/server/ledger/outside.go` never matches the receipt of an `add`, even for a report of an `add`. M201 comes from the same line.

**Fix.** That of M201.

**Test.** `TestSalesAgreeWithTheBank`, whose bank sends such events.

Script: `test/finds/operator/reconciled_addition_counts_again_at_its_webhook.py`.
