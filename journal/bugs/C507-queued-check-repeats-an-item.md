# C507: a queued check repeats an item of a batch

Status: fixed.

A model tester found it on real nodes. It did so after `keys_per_item` was cleared.

**Cause.** The setting was read only at the offer.

**Fix.** The queue reads it again at the hand-out.

**Test.** `TestAQueuedCheckRepeatsNoItemOnceItsProviderHasNoKeyForEach`.
