# W18: deadline hides a cancelled room

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, a deadline in a replacement does not say that the old room was cancelled.

**Cause.** `run` stops waiting for its work at the deadline, so the call's own error, which named the room, was lost.

**Fix.** The attempt keeps its replacements and swaps that are halfway, and `run` adds them to the reason for which it ends. In Go and TypeScript, a replacement that is cut off during its cancellation now says that too.

**Tests.** `sdk/typescript/test/outcomes.test.ts`, and `aReplacementThatIsCutOffSaysWhatIsBeingCancelled`.
