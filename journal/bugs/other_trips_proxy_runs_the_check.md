# other_trips_proxy_runs_the_check

Status: fixed.

An independent tester (a model) found it in d979f05. Another trip's proxy ran a check with its own variables.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/inputs_test.go`.
