# K319: observed pending refund counts as made

Status: fixed. Found by a model tester.

An observer's refund is pending, and then fails. Its report is NotFound. A protected step is handed the failed refund as made, and nothing is listed. Python and TypeScript.

**Cause.** `_report` in `_core/observer.py` and `recordFollowUp` in `observe/observer.ts` report it as confirmed, and the ledger gives it another token than the bank has.

**Script.** `test/finds/clients/observed_pending_refund_counts_as_made.py`

**Fix.** An observed follow-up keeps its token, and is pending if its tool said so. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `TestNoObservedCallIsForgottenOrTakenAsMade`.
