# YM17: a finished step stays listed as dead

Status: fixed.

The simulator found it. It came with the fix of YM11. A step was refused the cancel of a night that it had added, and then finished. The stay was listed as STEP_DIED for good.

**Cause.** A Finish unlists only the claims that have a note of the step, and a step's own claims got none.

**Fix.** A live step's listing is always noted.

**Test.** The scenarios in `own_work.txt`, and seeds 17000000258, 12000000451 and 31000000258.
