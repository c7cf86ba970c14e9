# G213: a charge of nothing is listed

Status: fixed.

A model tester found it on real nodes. Refunds brought a grant to 0, its tool rightly sent nothing, and it was CONTRADICTED.

**Cause.** Every commit with an unread token was listed.

**Fix.** One whose grant refunds have brought to 0 is not.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`.
