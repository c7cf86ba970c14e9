# XA1: after a restore, a relay refuses every worker

Status: fixed.

A model tester left a relay running through a restore. It refused even new workers, until it was restarted.

**Cause.** A client that meets a second cluster refuses everything for good, and the relay kept that client for as long as workers came.

**Fix.** The relay drops it once its own cluster no longer answers, and each worker judges the new one. While both clusters answer, the addresses are wrong and the refusal stays.

**Test.** `TestARelayServesNewWorkersOfARestoredCluster`.
