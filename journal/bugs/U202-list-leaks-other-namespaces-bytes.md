# U202: list leaks other namespaces bytes

Status: fixed.

An independent tester (a model) found it in b9761348. A list held another namespace's payloads.

**Cause.** An answer shrank after it was measured, and the front of a reused buffer went out. **Fix.** As for U201. `wire.Append` also checks how much was written.

**Test.** `TestWithholdingLeavesTheAnswerAsItWas`.
