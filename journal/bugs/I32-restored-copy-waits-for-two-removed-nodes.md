# I32: a restored copy whose two fellow voters were removed never elects

Status: open.

A tester (a model) found it while trying to break the fix of [I9](I9-restored-replicas-wait-for-a-removed-node.md). 0.3.0 had it too. `vouch` does not help, and only a restore is left.

The removed voters' word is excused, but they still count in Raft's quorum. No fix was tried.

Test: `test/known/run.py I32`.
