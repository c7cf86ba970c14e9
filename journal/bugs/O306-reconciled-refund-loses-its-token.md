# O306: reconciled refund loses its token

Status: fixed.

A tester (a model) found it. After a restore, a step's refund is reconciled from a line with its token. A later report that this token has failed is `not_found`, so the refund stays in the books.

**Cause.** `record` in `internal/tools/reconcile/apply.go` does not send the token, and `recordOutside` in `internal/server/ledger/outside.go` makes one up.

**Fix.** An imported follow-up keeps its token.

**Test.** `TestARecordedRefundKeepsItsKeyItsTokenAndItsPeriod`.

Script: `test/finds/operator/reconciled_refund_loses_its_token.py`.
