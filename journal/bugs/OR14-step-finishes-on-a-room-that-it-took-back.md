# OR14: a step finishes on a cancelled room that it had taken back

Status: fixed.

Seed 7087278 of test/model found it. A step asked to cancel a room after another step had. The hotel refused, and the step was then handed the room. A person cancelled it, and the step's `Finish` succeeded. It is now UNDONE.

**Cause.** A step that lost the race to cancel an effect was never again told of a change to it, even once it had been handed that effect.

Test: `rare.txt` among the ledger's scenarios.
