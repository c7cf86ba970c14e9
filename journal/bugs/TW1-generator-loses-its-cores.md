# TW1: wayfarer moved itself onto the nodes' cores

Status: fixed.

A node is started from a thread that is first pinned to the node's cores. By chance that could be the main thread. When the generator later borrowed a frozen node's cores, it took the main thread's for its own,
and moved all its threads there. It then ran on two cores in place of twelve, or shared a survivor's. Such a run had a p99 of 0.4 to 14 s after the loss. It happened in five of nine runs on one day, so it may explain
some earlier runs that were slow for no known reason.

**Fix.** The thread gets its cores back once the node has started.

**Test.** `TestSpawnPinsTheChildAndNotItsOwnThread`.
