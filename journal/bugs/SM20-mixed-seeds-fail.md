# SM20: ten mixed simulator seeds fail

Status: a model tester traced the floods and the differing replica, and both are fixed. The unanswered calls were not reproduced.

A trial range put a planned switch, accounts, bills and steps of one call into each seed. Ten of 147,000 failed. No check of money, accounts or the switch did.

| Failure | Seeds | Guess |
| --- | --: | --- |
| One standby node floods another | 5 | The simulator's relay sends no pages. |
| A call gets no answer | 4 | In two, a slow audit seems to pass the limit of 180 s. |
| A replica's task differs from its log | 1 | The server, or the trial's changes to the simulator |

I first blamed the last on 8308b216, a fix for RU32 and RU33, and took that back. The guess was wrong: seed 21,000,149,331 fails alike without it.
That fix stays out, since it has not passed all of CI and is incomplete: with steps that pay more than once in a slot and die twice, 23 of 36,490 retries still ended with other money, unlisted (RU35).

## The causes

The mixed seeds begin at 21,000,000,000. Those from 22,000,000,000 also have keys and a feed.

| Failure | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A flood | 21,000,020,965 and 21,000,034,132 | A node sent a call that came back again every 10 ms, whatever its size. | A call of over 16 KiB waits as if sent at 2 MiB/s, for at most 600 ms. |
| A replica differs | 21,000,149,331 | The model fenced all attempts at a hold's first entry. The server fences 256 in each. | The model is told what each entry fenced, and checks that no attempt is live at the release. |
| No answer | None of 8,343 | Perhaps the check, which counted its 180 s from the healing, even for a call that began later. | None. The check stays as it is until a seed shows it wrong. |
| The feed differs from an entry | A third of those with a feed | The check left out an event's accounts. | It compares them. |
