# journal/bugs/C522: a retry is told of a capture that was refunded

Status: fixed.

A model tester found it on real nodes. It was handed a hold and its capture, and the release of a later hold. It finished with nothing paid.

**Cause.** Any release that ended a sale in the slot counted as learning that the first had gone.

**Fix.** Only that sale's own release does.

**Test.** `TestTheReleaseOfALaterHoldDoesNotShowThatACaptureHasGone`.
