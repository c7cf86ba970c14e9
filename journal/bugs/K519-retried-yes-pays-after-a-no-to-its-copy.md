# K519: a retried yes pays after a no to its copy

Status: fixed.

A model tester found it. A yes was declined at the bank. The person said no to a copy of the question, and a retry of the yes paid.

**Cause.** `rejectCopies` skipped any copy that had had a yes.

**Fix.** It skips one only if its call has been committed.

Tests: `test_a_no_to_a_copy_ends_a_yes_that_came_to_nothing`.
