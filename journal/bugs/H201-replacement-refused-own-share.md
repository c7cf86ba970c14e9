# H201: a replacement is refused its own share

Status: fixed.

A model tester found it on real nodes. A tool marked 250 for a room claimed at 200, while its task kept 300.

**Cause.** A Mark asked for its whole rise.

**Fix.** A Mark draws on what is kept, as a grant does. See [the decision](../kept-share.md).

**Test.** `TestEachPlaceCountsOnce` in `internal/server/ledger`.
