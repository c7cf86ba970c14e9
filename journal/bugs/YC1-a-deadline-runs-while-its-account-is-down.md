# YC1: a deadline runs out while its task's account cannot answer

Status: fixed.

A model tester killed two nodes of five for 20 s. 4 trips of 24, whose own partitions served and whose cards' did not, were refused each try until their deadlines cancelled their rooms. Another found the same with a held partition, and with a recount (YO2).

**Cause.** Time served is counted for the task's partition alone, and such a refusal left no trace.

**Fix.** The refusal notes that the deadline is spared, so it lists the task and cancels nothing. Putting it off would need the length of the outage, which the task's leader does not know, and a new fact.
A refusal because two clocks disagree on an account's period does not pass through the task, and is not covered. Time served stops for that unless every node has been heard.

**Test.** `TestADeadlineCancelsNothingIfAnAccountCouldNotAnswer`.
