# U1: The chart lets every volume go

Status: fixed.

An independent tester, a model, replaced the machines of a chart's pods in turn, each when the disruption budget allowed. A pod with an empty volume was Ready in 5 s, so all three
volumes went, and 40 of 48 partitions had no copy left. The loop that `helm upgrade` prints lost 16.

Both go by readiness, which answered another question: whether clients may be sent to the node. The chart now probes `/readyz?whole`. That fails while any replica that
its group counts on may not vote, is damaged, or does not keep up with a leader. [R6](R6-restart-gate-passes-before-catch-up.md) has how a follower learns the last.

A first fix made plain `/readyz` fail during a rebuild. It missed followers that were behind, damaged or cut from their leaders. It also took every node out of a load balancer when one
machine failed to return from a power cut, though most partitions served. So the two questions have two answers. Plain `/readyz` does still fail on a node that has lost its data, which is never true of all nodes after a power cut: manifests that probe it must be safe from the worst case. It is a parameter and not a path, so that the chart still runs an older image.

`internal/rigs/sim/health_test.go` forces each state, and `TestAPodIsUnreadyUntilAllItsReplicasAreWhole` runs the chart's probe.

The cost: evictions and upgrades wait for rebuilds, and for any partition that has no leader. A Service that a user adds must publish unready addresses, as the chart's does.
