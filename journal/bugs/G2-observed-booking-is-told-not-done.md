# G2: observed booking is told not done

Status: fixed.

An independent tester (a model) found it in d979f05. An observed Python booking whose receipt cannot be stored is reported as not done.

**Cause.** The receipt is encoded after the call, and the error reached the model. A step's result, and TypeScript, had the same fault. Go lost the record of a call whose receipt was too large.

**Fix.** The caller gets the value as it is, and the call is recorded with its amount and no receipt. Recording it as unclear was ruled out: its amount would be unknown, and a charge that is priced on it would fail.

**Cost.** A protected retry is handed that effect with an empty receipt.

Tests: `test_a_receipt_or_a_result_that_cannot_be_stored_reaches_the_caller`, its like in `sdk/typescript/test/observe.test.ts`, and `TestAnObservedCallWhoseReceiptIsTooLargeIsOnRecord`.
