# P15: proxy dies of progress

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy dies if its host goes during a call that reports progress.

**Cause.** A write to the closed pipe raised SIGPIPE.

**Fix.** The command catches that signal. It does not ignore it, since its upstream would inherit that.

Test: "to record a call whose host died" in `test/mcp/exits_test.go`.
