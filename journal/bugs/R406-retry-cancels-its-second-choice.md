# R406: retry cancels its second choice

Status: fixed.

A model tester found it. A step's replacement by the Savoy is declined, so it takes the Inn, and later fails. Its retry makes the same calls, and so cancels the Inn and books it again. All three SDKs. That breaks C18. 0.7.0 has it too.

**Cause.** `callRepeatedBy` in `retrace.go` skips a call that never happened, so it is judged against the step's later work.

Test: `test/finds/new-rules/retry_cancels_its_second_choice.py`.

**Fix.** The [call book](../call-book.md) answers that the call was declined.

**Test.** `second_choices.txt` in `test/conformance/scenarios`, and the declines of `retries_test.go`.
