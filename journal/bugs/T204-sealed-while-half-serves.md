# T204: `promote` says "sealed for good" while half the cluster can serve

Status: fixed.

A tester (a model) found it in 0.7.0. Three of six nodes were down during `promote --from`. They came back alone, and granted the same slots as the new cluster.

**Cause.** The command waited only for the directory, and partitions serve without that.

**Fix.** `Status` shows each partition's committed seal. The command waits for all, or exits with 1 and names the nodes that are down. A cluster below level 6 cannot show its seals, so there it exits with 1 too.

**Test.** `TestAClusterIsNotCalledSealedWhileAPartitionIsDown`.
