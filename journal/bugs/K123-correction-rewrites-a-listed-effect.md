# K123: a correction rewrites `refunded` in an entry of ListEffects

Status: fixed.

A tester (a model) found it while trying to break the fix of [K62](K62-failed-refund-still-counts.md), which caused it. An entry that had been read changed.

**Cause.** Earlier values are kept only for an amendment that can be a refund, and others were now recounted too.

**Fix.** Only those are recounted. So if the last part only followed a price, a failed refund before it still counts. See K130.

**Test.** `TestACorrectionForAFailedRefundLeavesTheListedEffectsAsTheyWere`.
