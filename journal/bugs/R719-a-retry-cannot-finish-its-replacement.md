# R719: a retry cannot finish its replacement

Status: fixed.

A developer (a model) found it with 100,000 fresh seeds of the generated retries, seven of which failed. It came with the fix of C710.
A step charged, added to the charge, began to replace it by a like charge, and crashed. The retry's third call was handed the first charge, which had gone, and its `Finish` was STALE.

**Cause.** C710's fix takes any call like a sale's first for a repeat of it, even where it is the step's own replacement, which has not been made.

**What was tried.** Applying C710's rule only if a later call took the sale's place passed those seeds, but brought [R720](R720-a-retry-after-a-lost-replacement-loses-its-night.md), and is undone.

**Fix.** The call book has a half-done replacement as a call of its own, and C710's guess is gone.

**Test.** The seven seeds, from 9000182 on, are among those of `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
