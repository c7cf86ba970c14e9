# VF9: the pacer blames a job for stalls that it does not cause

Status: open, and about eight times rarer.

The project's journal admitted this, and a model that read it listed it. Its test passed on one seed. With 2 of 150 others, a job got 0.59 or 0.60 of the time, for a bound of 0.75.

**Cause.** From twelve calm windows on, the worst was taken for chance. Stalls that come in every other window show only once in twelve about one time in fifty.

**Fix.** The pacer keeps 32 windows. It drops none of the first 23, and three of 32. Test: `TestStallsThatFewPausesHaveShownAreNotBlamedOnAJob`, which has the two seeds that failed, 51 and 64.

**Cost.** After a start, one chance stall counts as calm for about 96 s, where it did for 48. The effect on clients' p99 was not measured.

**What is left.** One seed of 600 gives 0.72, and is not traced: `TestKnownVF9AJobRestsForStallsThatItDoesNotCause`. Only upkeep is slower.
