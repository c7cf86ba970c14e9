# XG13: SIGTERM cuts an MCP call off

Status: fixed.

A model tester stopped a gateway during a call of 90 s. It hung up after 74 s, and did not record the answer.

**Cause.** Its patience came from the times for REST alone.

**Fix.** It waits for the longest call of any MCP file too.

**Test.** `TestShutdownWaitsForAnMCPCallThatOutlastsAnyRESTCall`.
