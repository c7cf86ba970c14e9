# SM20: ten mixed simulator seeds fail

Status: open, and not traced. It has no expected failure, since this range of seeds is not in the tree.

A trial range put a planned switch, accounts, bills and steps of one call into each seed. Ten of 147,000 failed. No check of money, accounts or the switch did.

| Failure | Seeds | Guess |
| --- | --: | --- |
| One standby node floods another | 5 | The simulator's relay sends no pages. |
| A call gets no answer | 4 | In two, a slow audit seems to pass the limit of 180 s. |
| A replica's task differs from its log | 1 | 8308b216, or the trial's changes to the simulator |

The last was among the 8,200 seeds that ran with 8308b216, a fix for RU32 and RU33. That fix is taken back until the cause is known.
It was also incomplete: with steps that pay more than once in a slot and die twice, 23 of 36,490 retries still ended with other money, unlisted (RU35).
