# YC1: a deadline runs out while its task's account cannot answer

Status: fixed.

A model tester killed two nodes of five for 20 s. 4 trips of 24, whose own partitions served and whose cards' did not, were refused each try until their deadlines cancelled their rooms. Another found the same with a held partition, and with a recount (YO2).

**Cause.** Time served was counted for the task's partition alone.

**Fix.** A partition serves no time from when an account leaves a claim unanswered until 10 s later. So an account's outage puts deadlines and retention off in each partition that asks it.

A first fix had the refusal note in the task that its deadline was spared. Both testers broke that at once: a claim with `wait_ms` waits at the silent account, and is refused only after the deadline. It also left to a person what should only have been put off.

**Test.** `TestNoTimeIsServedWhileAClaimWaitsForASilentAccount`.
