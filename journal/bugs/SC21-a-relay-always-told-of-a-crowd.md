# SC21: A relay always told its workers of a crowd

Status: fixed.

A conformance scenario failed once through a relay. A replacement's cancellation took longer than the step's patience, and the call was refused as UNRESOLVED. No answer was wrong.

**Cause.** The relay marked every cluster as crowded, in its routes and by `quiet_ms`. A Go worker in a crowd waits 1 to 3 s before its first poll, since other workers' polls are parked meanwhile. A lone worker has no others, so its first chores waited that long.

**Fix.** A relay tells of a crowd only if it has over 16 workers, or a node has told it of one.

**Test.** `TestARelayTellsOfACrowdOnlyIfThereIsOne`, which failed before the fix.
