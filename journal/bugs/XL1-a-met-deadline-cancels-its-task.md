# XL1: a deadline that was met cancels its task

Status: fixed.

A model tester booked 11 nights for each of 1,000 delegates. At the deadline the ledger said that one stay was lacking, and cancelled them all.

**Cause.** After 10,000 searches `covered` answered no. A Finish turns that into a refusal, but a deadline and a stopped step took it for a missing effect.

**Fix.** Only a Finish gives up, and one function says when. A deadline's search is as long as it needs to be, which XL5 makes costly.

**Test.** `TestADeadlineThatIsMetByManyEffectsCancelsNothing`.
