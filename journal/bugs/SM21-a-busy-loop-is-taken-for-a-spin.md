# SM21: the auditor asks a machine that has gone

Status: fixed.

A sweep of the simulator found it. Seed 21,000,704,097 at b9caeab5 ended with no answer to a read.

**Cause.** The simulator's. A restore after a switch drops the machines that have no copy, but clients went on picking from the old list. The audit spent its 180 s on 157 calls to the fourth. That may be SM20's unanswered calls too.

**Fix.** The restore shortens both lists. The limit is as it was.

**Test.** That seed, at that commit with this change.
