# C619: a hold rewrites the ids of turns

Status: fixed.

A model tester found it on real nodes. A task's earlier history had ids that nobody was given.

**Cause.** An id is an offset plus the floor, and the present floor was used.

**Fix.** The history takes the floor from the attempt's epoch. That is exact unless the step had 1,000 attempts, or the clock had gone back at the earlier hold.

**Test.** `TestAHoldLeavesTheIDsOfEarlierTurns`.
