# Observers did not check the cluster's level

Status: fixed.

A model that read the SDKs found it. A node of 0.2.0 ignores which intent a read asks for, and drops an import's `pending` and `amount_unknown`. So an observer could price a charge on the whole task, or record a failed call as made.

**Cause.** The check is part of `Begin`, which an observer never sends.

**Fix.** Before its first import or read, an observer sends a `CheckTurn` for an attempt that was never begun. Only a cluster at level 2 or later says that it is fenced. Until then calls go out, and are `unjudged`. Python and TypeScript were run against a real node of 0.2.0.

Tests: `TestAnObserverTakesNothingFromAClusterBelowLevel2`, `test_it_records_nothing_in_a_cluster_below_level_2`.
