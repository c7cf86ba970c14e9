# H204: a replaced charge loses its share

Status: fixed.

A model tester found it on real nodes. Once the old charge was refunded, another task took its place on the card. M206 is the same bug.

**Cause.** A share was kept only while the old effect was listed, and a charge whose needs have gone is not.

**Fix.** A share is kept while its effect is vacated and wanted. If its step stops, the effect is listed as STEP_DIED. See [the decision](../kept-share.md).

**Test.** `TestEachPlaceCountsOnce` in `internal/server/ledger`.
