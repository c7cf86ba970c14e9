# SG3: a period's totals come under a garbled provider

Status: fixed.

With 20 million tasks, `spending` failed with "invalid UTF-8". A total's provider and currency pointed into a block of Pebble's, which was used again before the answer was sent.
In a small store the block stays in the cache, so no test saw it. Valid garbage would have split the total.

**Fix.** A total copies its names.

Test: `TestTotalsKeepNoPartOfTheStoresBuffer`.
