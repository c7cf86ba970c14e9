# XA1: after a restore, a relay refuses every worker

Status: fixed.

A model tester left a relay running through a restore. It refused even new workers, until it was restarted.

**Cause.** A client that meets a second cluster refuses everything for good, and the relay kept that client for as long as workers came.

**Fix.** The relay drops it once a restore of its cluster answers and that cluster does not, and each worker judges the new one. For any other cluster the refusal stays ([YR5](YR5-a-relay-goes-to-a-stranger.md)).

**Test.** `TestARelayServesNewWorkersOfARestoredCluster`.
