# K68: a new charge takes back a refund that was under way

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. With no fault, `pay()` was priced while a refund was at the bank. It waited for it, and then charged 650 for 620.

**Cause.** `priced_on` names the needs, and nothing named the refunds that the price had allowed for.

**Fix.** A charge is STALE if the one whose place it would take has had a refund since its view, unless its amount honours all refunds. That needs no new field, so it holds for every SDK.

**Cost.** A step that charges another amount beside a refund is run again.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`. `test/model` predicts it.
