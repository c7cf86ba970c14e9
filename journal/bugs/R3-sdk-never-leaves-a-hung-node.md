# R3: SDK never leaves a hung node

Status: fixed.

An independent tester (a model) found it in d979f05. The Go SDK stays with a node whose disk hangs in a read.

**Cause.** The front door sent keep-alives for a shard that was stuck in a read, so the node never looked silent.

**Fix.** It is in the node, so it holds for every client. Once a loop has begun no pass for 3 s, operations for it are `unavailable` at once, and the streams and unary calls that wait for it are ended. Withholding keep-alives would not do, since other shards' results count as signs of life.

**Cost.** A shard that is held up for over 3 s makes the clients that wait for it connect again.

**Tests.** `TestAStuckLoopTurnsOperationsAwayUntilItMovesAgain` and `TestOnlyClientsThatWaitForAStuckShardAreSentAway`.
