# XA5: one wrong generation stops all of a key's workers

Status: fixed.

A model tester sent a relay a generation that the cluster never had. Every node then turned the relay away.

**Cause.** The relay kept a worker's number for all.

**Fix.** It first shows the number to a node, and refuses only that worker unless the node accepts it.

**Test.** `TestAWorkersWrongGenerationStopsNoOther`.
