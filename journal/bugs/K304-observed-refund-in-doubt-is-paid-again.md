# K304: observed refund in doubt is paid again

Status: fixed. Found by a model tester.

The reply to an observer's refund of 80 is lost. A protected retry with the same key refunds again, and nothing is listed. Python and TypeScript.

**Cause.** `record_follow_up` in `_core/observer.py` and `recordFollowUp` in `observe/observer.ts` only log a follow-up whose end is unclear.

**Script.** `test/finds/clients/observed_refund_in_doubt_is_paid_again.py`

**Fix.** An observed call that ends unclearly is IN_DOUBT, and checks only search for it. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`, and `TestNoObservedCallIsForgottenOrTakenAsMade`.
