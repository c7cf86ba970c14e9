# P21: cancel in a closed task may go through

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy said that a cancel in a closed task might still go through.

**Cause.** Every error that `undo` did not know was an unknown outcome, and it did not know a closed task.

**Fix.** Since 4eab22e that is "Not done".

**Test.** `cancelInClosedTask` in test/mcp, which fails without that case.
