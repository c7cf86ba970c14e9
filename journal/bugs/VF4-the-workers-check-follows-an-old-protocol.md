# VF4: the outside check of workers follows 0.6.0

Status: traced to the check, which is not in the repository.

The project's journal admitted this, and a model that read it listed it. As written, that check had about 500 complaints of steps that never end, and of loose ends.

**The steps.** Its workers catch failures, and its person passes over claims that are only searched for. With `allow_undone`, and a person who settles those, every step of 1,342 tasks ended.
Those two runs had kills, pauses, old and empty disks, reboots of all nodes and false majorities. They had no lost write, double booking, overspend or stale read.

**The loose ends.** The unchanged checker still had 98 and 48 complaints. Each of the second run's was looked up in its record, by the [four rules](../released-checks.md#the-outside-checks-at-070) that the checker lacks:

| Complaints | What the record shows |
| --: | --- |
| 43 | A payment with no needs is UNFOUNDED, and a booking that was granted before it was cancelled after it. |
| 4 | An unfinished step is listed, and was rightly UNDONE or had lost an effect that it was handed. |
| 1 | A closed task waits for a person, over such a claim. |

The first run's record was not kept. It had those three kinds, and one LOST room after a close that keeps.

**Not done.** The checker was not given those rules, so it still fails. [VB4](VB4-a-failed-replacement-leaves-no-room.md) did not occur.
