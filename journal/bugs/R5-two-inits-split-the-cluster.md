# R5: `init` at every node splits the cluster

Status: fixed.

An independent tester (a model) ran `init` at each of three nodes. This is [A3](A3-inits-at-once-make-rival-clusters.md), with its fix and test.
