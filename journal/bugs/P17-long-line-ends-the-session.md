# P17: long line ends the session

Status: fixed.

An independent tester (a model) found it in d979f05. A message of 17 MiB ends the proxy's session.

**Cause.** The readers of the agent, of a command and of HTTP events each ended the session at 16 MiB.

**Fix.** They have no limit, so the call itself is refused or answered.

**Cost.** The proxy holds whatever its host or its upstream sends in one message.

Tests: "after long arguments" and the two of a long result in `test/mcp/exits_test.go`.
