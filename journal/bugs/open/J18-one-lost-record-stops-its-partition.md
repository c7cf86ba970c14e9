# J18: One record with no good copy stops all of its partition

Status: open. A fix was built and failed. A larger one is left to try, and there is a way out.

The manual admits this, and a model that read it listed it. All of the partition's tasks are unavailable until a copy of the record turns up, or the cluster is restored. No answer is wrong.
`TestWhatHasNoGoodCopyStaysUnavailable` stages it.

A replica with a hole neither loads its machine nor folds entries. I worked through two cures on paper.

| Cure | What it needs |
| --- | --- |
| Serve, and refuse only the tasks in the hole | Every scan must step over holes and say so: the takeover, the names, lists, backups and snapshots. Entries for such a task must be kept, or an old copy that turns up is of no use. |
| Let `vouch` give up those tasks, with a hold | Later entries for them no longer fit their offsets. Replicas have different marks, so each would pass over different ones. All but one replica would have to be erased and rebuilt, with the only other pieces on them. |

The first is the better one. It would also narrow [J16](../J16-bad-keys-in-an-upgrade-stop-a-partition.md) and [J17](../J17-overlapping-lost-tables.md) a little, though their holes are wide.

**The attempt.** I [built the first](../../attempts/J18-serve-around.patch), for holes that each lie within one task. Once every peer has answered with no good copy, a replica loads its machine, refuses the lost tasks, passes over
their entries, and keeps its log. The script at the end then passed. But it was worse than the outage, so it was not kept.

| Tried | What happened |
| --- | --- |
| On real nodes, the lost task has a claim in doubt. | `claims` went from "1 of 1 waiting claims" to "0 of 0", and exited with 0. That is a wrong answer. |
| One node is then wiped. | The leader's snapshot met the hole, and its node stopped after several tries. Without a snapshot, the wiped replica could never be rebuilt. |
| The simulator's two scenes of a record with no good copy | Both failed on a read of the hole. That read is not traced, and may be the checker's own. |

By the code, the log would also grow for as long as the partition served, since an old copy that turns up needs all of it. And backups and retention stop at any hole, while new writes would be acknowledged.

**What a cure needs.** The loss must be a fact of the partition, agreed through its log, and not a hole in each store. Snapshots, backups, a standby, lists and holds must then all carry or show it. That changes their formats.

**The way out** is now [salvage](../../salvage.md), which needs no backup. It closes the one task, and saves the others. Test: `TestASalvageClosesOnlyTheTasksThatHaveNoGoodCopy`.

**Still open.** One bad record stops every task of its partition. The way out stops the whole cluster, and ends in a hold. The trigger: No replica has a good copy. `test/finds/admitted/one_lost_record_stops_its_partition.py` shows it.
