# M4: a jump of the monotonic clock erases closed tasks

Status: fixed.

An independent tester (a model) made one node's monotonic clock jump 8 days ahead. The node outvoted its own right wall clock for half a second, and erased tasks with a week's retention.

**Cause.** The agreed time is an offset from the monotonic clock, and the jump counted as a pause, which put the next vote off.

**Fix.** If the monotonic clock has moved over 5 s further than the wall clock, the wall clock is believed (`clock.Time.Steady`). The agreed time, the ages of waiting claims and the loop's clock
all leave the jump out. The last mattered too: each jump took up to 100 ms off a late-call bound, which the simulator's check showed as soon as the test made jumps.
[J27](J27-wrong-clock-erases-task-early.md) guards erasure a second time.

**Test.** `TestAJumpOfTheMonotonicClockErasesNothing`.

**Cost.** A long pause during which the wall clock is set back by as much passes for a jump, until the next vote.
