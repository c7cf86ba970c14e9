# VF9: the pacer blames a job for stalls that it does not cause

Status: open, and about eight times rarer. The rest is traced, and two more fixes failed.

The project's journal admitted this, and a model that read it listed it. Its test passed on one seed. With 2 of 150 others, a job got 0.59 or 0.60 of the time, for a bound of 0.75.

**Cause.** From twelve calm windows on, the worst was taken for chance. Stalls that come in every other window show only once in twelve about one time in fifty.

**Fix.** The pacer keeps 32 windows. It drops none of the first 23, and three of 32. Test: `TestStallsThatFewPausesHaveShownAreNotBlamedOnAJob`, which has the two seeds that failed, 51 and 64.

**Cost.** After a start, one chance stall counts as calm for about 96 s, where it did for 48. The effect on clients' p99 was not measured.

**What is left.** Three seeds of 2,400 give 0.72, 0.50 and 0.66: 331, 1093 and 1975. Only upkeep is slower. The test is `TestKnownVF9AJobRestsForStallsThatItDoesNotCause`.

In each, an early pause caught the edge of a stall, and set the calm p99 to 13 ms. Later pauses showed 22 ms, but a pause may raise that figure only while the jobs are at their slowest, since a job's effects can outlast it.
At 13 ms too few writes are late to take the jobs there, and too many to leave them alone.

| Attempt | Seeds of 2,400 below 0.75 | Why it was dropped |
| --- | --- | --- |
| Let a pause with a calm median raise a p99 that already shows stalls | 1093 (0.74) | The pacer then takes a job's own lasting stalls for calm. A job that adds up to 40 ms to the p99 got 0.86 of the time, in place of 0.55. |
| Send the jobs to their slowest after two late pauses | 3 (0.70) and 1093 (0.53) | It is no cure. |

No rule can pass every seed. In 1093, eight pauses in a row had no stall, from the 6th second to the 32nd, while the other windows had. A job that causes the stalls looks just the same.
