# B10: two restores at once make two clusters

Status: fixed.

An independent tester (a model) sent a restore to two nodes in the same moment. A restore begins with `Init`, so this is [A3](A3-inits-at-once-make-rival-clusters.md), with its fix and test.
