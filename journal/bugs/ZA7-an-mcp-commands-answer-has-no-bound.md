# ZA7: an MCP command's answer has no bound

Status: fixed.

It was a model tester's lead. A gateway bounds an answer over HTTP at 16 MiB, but read a line of any length from an MCP `command`.

**Cause.** The MCP SDK's own limit ends the session with all its calls, so it had been switched off.

**Fix.** The gateway reads the command's lines itself, and drops one over 16 MiB without keeping it. That call times out, and the others go on. Its id may stand at the line's end, so it cannot be answered sooner.
A proxy that serves one agent still takes answers of any size, as it does over HTTP.

**Test.** `TestAGatewayDropsACommandsAnswerOverTheLimitAndGoesOn`.
