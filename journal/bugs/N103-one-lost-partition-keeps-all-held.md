# N103: one partition that is down keeps all others held

Status: fixed.

A tester (a model) found it in 0.6.0. `release-hold` released nothing unless every partition had answered.

**Fix.** After 5 s it passes over those that are down, releases the rest, names the former and exits with 1. If enough nodes are silent to form a majority, the operator must name them in `--stopped`,
because of [I71](I71-away-voters-that-hear-nobody.md).

Test: `TestAReleaseWaitsForSilentNodesAndPassesOverTheirPartitions`.
