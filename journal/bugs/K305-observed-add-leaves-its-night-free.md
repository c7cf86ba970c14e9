# K305: observed add leaves its night free

Status: fixed. Found by a model tester.

An observer adds night 4 to nights 1 to 3. A protected step is then granted night 4 at another hotel, and nothing is listed. Python and TypeScript.

**Cause.** An observed follow-up goes as a Report, which has no intent (`_core/observer.py`, `observe/observer.ts`). `recordOutside` in `ledger/outside.go` keeps the sale's old slot.

**Script.** `test/finds/clients/observed_add_leaves_its_night_free.py`

**Fix.** An observed follow-up is imported with its intent. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`.
