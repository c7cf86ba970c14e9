# MN9: a failed refund cannot be tried again

Status: fixed.

A tester (a model) found it in 0.6.0. After a refund or a cancellation had failed, every request to make it again was refused.

**Cause.** The sale was disputed, or marked as one that its provider would never undo.

**Fix.** A stated follow-up that has failed is granted anew under its key. A new attempt may cancel a stated sale again.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.
