# Z210: `promote --from` takes over beside a serving successor

Status: fixed.

A tester (a model) found it in 0.7.0. `--from` led to the cluster that a switch had opened. The other standby saw that, took over all the same, and only then exited with 1.

**Cause.** Only one kind of error stopped a promotion.

**Fix.** It goes ahead only if no node answers, or the answer shows the first cluster with no other successor. It asks for the status first, which needs no majority.

**Test.** `TestAStandbyIsNotPromotedIfFromLeadsToAnotherCluster`.
