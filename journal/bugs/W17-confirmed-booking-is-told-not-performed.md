# W17: confirmed booking is told not performed

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, a decline of a booking that a webhook has confirmed is reported as not performed.

**Cause.** The answer to the decline was not read. It shares [a cause](causes.md#the-sdk-guessed-how-a-call-ended) with others.

**Fix.** The claim in that answer decides. So does the claim in a refusal of a `Commit` or `Fail` that a report or a person has overtaken, in Go too.

**Tests.** `after_the_call.txt` in test/conformance, for every SDK.
