# P19: call is unanswered when the upstream dies

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy leaves a call unanswered when its upstream dies.

**Cause.** It gave its calls 2 s before it exited, and they wait 20 s for a check.

**Fix.** It waits as long as a call can, and stops taking chores meanwhile, so that another proxy gets the check.

Test: "to answer a call whose upstream died" in `test/mcp/exits_test.go`.
