# K306: observed total counts a room twice

Status: fixed. Found by a model tester.

One room of 300 meets two needs of an observer's charge, which pays their total. The card is charged 600. TypeScript and Go.

**Cause.** `#grant` in `observe/standin.ts` and `grant` in client/standin.go join each need's effects without dropping repeats.

**Script.** `test/finds/clients/observed_total_counts_a_room_twice.py`

**Fix.** The ledger finds an observed call's needs, each once. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `test/finds/clients/observed_trips_match_their_twins.py`.
