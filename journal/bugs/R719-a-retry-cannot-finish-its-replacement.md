# R719: a retry cannot finish its replacement

Status: fixed.

A developer (a model) found it with 100,000 fresh seeds of the generated retries, seven of which failed. It came with the fix of C710.
A step charged, added to the charge, began to replace it by a like charge, and crashed. The retry's third call was handed the first charge, which had gone, and its `Finish` was STALE.

**Cause.** C710's fix took any call like a sale's first for a repeat of it, even where it was the step's own replacement, which had not been made.

**Fix.** That holds only if a later call of the step did take the sale's place.

**Test.** Three of those seeds are among the fixed ones of `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
