# T10: made booking is told not done

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, a booking whose receipt cannot be stored is reported as not done.

**Cause.** The codec's `invalid` was thrown after the call, and the adapter words that code as "Not done". It shares [a cause](causes.md#the-sdk-guessed-how-a-call-ended) with others.

**Fix.** Such a call is treated as one whose answer was lost: the check brings a receipt. If the token was never read no check could find the effect, so it is committed with no receipt.

**Cost.** One check. If that also gives a receipt that cannot be stored, the step is parked.

**Tests.** `after_the_call.txt` in test/conformance, for every SDK, and `sdk/typescript/test/outcomes.test.ts`. The tester's receipt had a `bigint`, which can now be stored, so the script uses one that refers to itself.
