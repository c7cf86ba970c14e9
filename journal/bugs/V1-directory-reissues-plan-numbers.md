# V1: after a recovery, nodes erase the only copy of a partition

Status: fixed.

An independent tester (a model) copied disks one after another, with a drain in between, and recovered with `--restored`. After further drains, nodes erased every replica of some partitions.

**Cause.** The directory issued plan numbers again, and a node erased any replica that the plan of that number did not list.

**Fix.** A recovery merges the nodes' copies and begins a generation. A replica is erased only on its own group's word. [generations.md](../generations.md) has the design,
and the three faults that the simulator found in its first version.

**Tests.** `TestTheOnlyCopyIsKeptThoughTheDirectorySaysThatItHasMoved`, `TestChangesFromBeforeAndAfterARecoveryAllHold`, `TestANodeThatWasRemovedWhileItWasAwayErasesItsReplicas`,
a fifth of the simulator's seeds, and the planted bugs in `test/planted/recoveries.go`. Erasing on the directory's word is not among those: with three replicas 600 seeds lost nothing by it.

**Cost.** A restored node waits up to 15 s for a member that is down, and the directory up to 5 s more. Each recovery logs one entry in every group. Terms and versions
have 16 digits from then on. A moved replica is erased a round trip later, and not at all while it can reach none of its group.
