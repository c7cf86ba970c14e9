# SM20: ten mixed simulator seeds fail

Status: open, and not traced. It has no expected failure, since this range of seeds is not in the tree.

A trial range put a planned switch, accounts, bills and steps of one call into each seed. Ten of 147,000 failed. No check of money, accounts or the switch did.

| Failure | Seeds | Guess |
| --- | --: | --- |
| One standby node floods another | 5 | The simulator's relay sends no pages. |
| A call gets no answer | 4 | In two, a slow audit seems to pass the limit of 180 s. |
| A replica's task differs from its log | 1 | The server, or the trial's changes to the simulator |

I first blamed the last on 8308b216, a fix for RU32 and RU33, and took that back. The guess was wrong: seed 21,000,149,331 fails alike without it.
That fix stays out, since it has not passed all of CI and is incomplete: with steps that pay more than once in a slot and die twice, 23 of 36,490 retries still ended with other money, unlisted (RU35).
