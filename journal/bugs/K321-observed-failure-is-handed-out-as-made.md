# K321: observed failure is handed out as made

Status: fixed. Found by a model tester.

An observer's booking never reaches the hotel. A protected retry is handed an empty receipt, and finishes for good with no room. All three SDKs.

**Cause.** The stand-ins import an unclear call as a committed effect whose amount is unknown, and the ledger hands that to a repeat.

**Script.** `test/finds/clients/observed_failure_is_handed_out_as_made.py`

**Fix.** An observed call that ends unclearly is IN_DOUBT, and checks only search for it. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`, and `TestNoObservedCallIsForgottenOrTakenAsMade`.
