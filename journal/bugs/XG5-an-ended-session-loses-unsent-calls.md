# XG5: calls that meet an ended MCP session are assumed

Status: fixed.

A model tester ended the shared session once a second, by a 413 or by letting it expire. 27 calls were never sent, and counted as done.

**Cause.** With no POST at all there was no reason on record why the call had not run, and no reason meant that it may have.

**Fix.** A call that was never written, over HTTP or to a command, has not run. The session's end is [XS3](XS3-one-413-puts-all-mcp-calls-in-doubt.md).

**Test.** `TestOneCallsTroubleCostsNoOtherItsAnswer`, and `TestACallOnAnEndedSessionHasNotRun`.
