# VR1: a bare `deadline_exceeded` hides a command's advice

Status: fixed.

A model saw `TestAReleaseWaitsForSilentNodesAndPassesOverTheirPartitions` fail, and it then failed in 2 of 12 runs. `release-hold` said only `deadline_exceeded`, and not which nodes to start.

**Cause.** A command that runs out of time reports the last reason why the node was unavailable. It did that only if its own timer had fired, and the call can end with the deadline a moment earlier.

**Fix.** That code counts as the end of the time too, in every command.

**Test.** `TestARetryKeepsTheReasonIfTheNodeSeesTheDeadlineFirst`.
