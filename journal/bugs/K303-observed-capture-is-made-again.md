# K303: observed capture is made again

Status: fixed. Found by a model tester.

An observer holds 700, books a room of 300 and captures it with no key, as docs/sdk.md does. A protected retry captures again: 600 is paid, and nothing is listed. With `releases_rest` the retry is CONFLICT instead. Python and TypeScript.

**Cause.** `_report` in `_core/observer.py` and `recordFollowUp` in `observe/observer.ts` store the call's token as its key, so the retry's empty key finds no part.

**Script.** `test/finds/clients/observed_capture_is_made_again.py`

**Fix.** An observed follow-up is imported with its step's own key, like a claim. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`.
