# J18: One record with no good copy stops all of its partition

Status: open in part, as the last paragraph says. Before that: a limit, with a way out.

The manual admits this, and a model that read it listed it. All of the partition's tasks are unavailable until a copy of the record turns up, or the cluster is restored. No answer is wrong.
`TestWhatHasNoGoodCopyStaysUnavailable` stages it.

A replica with a hole neither loads its machine nor folds entries. I worked through two cures on paper, and built neither.

| Cure | What it needs |
| --- | --- |
| Serve, and refuse only the tasks in the hole | Every scan must step over holes and say so: the takeover, the names, lists, backups and snapshots. Entries for such a task must be kept, or an old copy that turns up is of no use. |
| Let `vouch` give up those tasks, with a hold | Later entries for them no longer fit their offsets. Replicas have different marks, so each would pass over different ones. All but one replica would have to be erased and rebuilt, with the only other pieces on them. |

The first is the better one. It would also narrow [J16](J16-bad-keys-in-an-upgrade-stop-a-partition.md) and [J17](J17-overlapping-lost-tables.md) a little, though their holes are wide.

It was weighed again and left, with no attempt. Neither cure is small, and one scan that passed over a hole in silence would turn this outage into a wrong answer.

**The way out** is now [salvage](../salvage.md), which needs no backup. It closes the one task, and saves the others. Test: `TestASalvageClosesOnlyTheTasksThatHaveNoGoodCopy`.

**Still open.** One bad record stops every task of its partition. The way out stops the whole cluster, and ends in a hold. The trigger: No replica has a good copy. `test/finds/admitted/one_lost_record_stops_its_partition.py` shows it.
