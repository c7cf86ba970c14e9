# H205: a kept share is counted twice

Status: fixed.

A model tester found it on real nodes. A third step's call in a vacated slot counted beside that slot's share.

**Cause.** Only a successor drew on a share.

**Fix.** Any later claim in its place does. See [the decision](../kept-share.md).

**Test.** `TestEachPlaceCountsOnce` in `internal/server/ledger`.
