# M210: a retried replacement counts each choice

Status: fixed.

A model tester found it on real nodes. A card counted 1,200 and then 1,800 for one room of 600.

**Cause.** A reserve filled up again when its successor went, beside that successor's own.

**Fix.** A successor's reserve draws on its base's. See [the decision](../kept-share.md).

**Test.** `TestEachPlaceCountsOnce` in `internal/server/ledger`.
