# Accounts: limits and slots that tasks share

## The problem

A task was all that the ledger protected. In a trial service, 16 trips spent $4,800 against a monthly limit of $1,500, and 8 of 8 travellers got two rooms for one night.

| Option | What is wrong with it |
| --- | --- |
| One task for the month | Trips cannot be closed or erased singly, and in the trial a Paris trip swapped away the Porto trip's room. |
| A table of the user's own | It took 29 lines, and knew nothing of calls in doubt, swaps or refunds. |
| Reservations that expire, as Cycles has | A call in doubt can land after its reservation is freed. |
| A reservation for each token | The account must remember every token, or a late copy counts again: 518 million rows a day at the peak. An amendment moves money between two tokens, and another task can take the room in between. |
| Logging at the task and the account in parallel | It saves a commit. But a new leader would find a claim that the account may have refused, and a check at an idempotent provider would make that call. |
| **Statements of a task's whole position** | Chosen. It takes two commits in a row. |

Tasks are the record, and an account is only their sum. It keeps a total for each period, the rows in flight, and one serial for each partition.
A position changes at once, so it never conflicts with itself. Package `accounts` has the rules in its first comment.

## The model

The protocol was searched exhaustively before it was built: two tasks, a limit of 2 and two nights, with lost, repeated and reordered messages,
elections, a deposed leader, tombstones, a split and restores. Ten runs of up to 2 million states passed, and caught 16 planted mistakes in 4 to 24 steps.

Fourteen of those are in `test/planted/accounts.go`, with three that only the code can have. The other two need splits, or a deposed leader that still sends.
The simulator caught 15 of the 17 within 200 seeds. It missed two in about 250 each, so unit tests catch those: an ask within an old row, and a yes that outlives a recount.

## Where the code departs from the model

| The model | The code | Why |
| --- | --- | --- |
| A claim's period comes from its account | A task holds positions by the quarter of an hour | An import or a fee asks nobody, so it cannot learn a calendar. Every zone's days begin on such a quarter. |
| `told` is a fact of the task | It is a record of the partition | A tombstone can then be reminded with no new fact, and a recount scans an index and no histories. |
| Only the latest reply counts | A line has one statement out at a time | Several claims of one task can ask at once. |
| A statement follows each grant | It waits up to 50 ms for other mail | It only closes a row. |
| Old spans drop behind a horizon | They stay, in pages of 128 | The ledger does not know what a span counts. |
| The loser gets the holder's receipt | It gets the task, span and state | A receipt is another conversation's data. |
| `release-hold` waits for the recount | Claims that name accounts wait | Other work resumes at once. |

An account's settings are a hidden task, so backups, restores and mending needed no new code for them. Compulsory rules spread as a provider's settings do.

## One card at the peak

The target was a p99 within twice that without accounts. **It is missed.** The rate holds, and the audits are clean.

These are `workloads/rack-loss.json` and `one-card.json`, cut to 85 s with a rack killed at 60 s, on three nodes of two cores.
They ran side by side on a quiet 32-core machine with one disk. Each figure is the median and range of three runs.

| | No accounts | One card, and a slot each |
| --- | --: | --: |
| Effects a second | 5,824 | 5,812 |
| Processor seconds for 1,000 effects | 0.45 | 0.59 |
| p50 before the loss, ms | 11 (11 to 16) | 26 (24 to 38) |
| p99 before the loss, ms | 29 (24 to 42) | 73 (66 to 87) |
| p99 after it, ms | 35 (33 to 39) | 139 (127 to 207) |

Three later runs of 40 s, with shorter steps, counted the mail. Before the loss the p50 was 22 ms against 10, and the p99 45 to 48 against 18 to 22.
A claim waited 6 ms on average for its accounts, which is half of the difference.

A shard also spaces its rounds by its rate of writes, and counted mail and second verdicts as writes. So accounts lengthened a gap that every write waits for, and their claims three times.
Those no longer count. On one node with a third of the load, on a crowded machine with no real disk, that took the p50 from 11 and 14 ms to 7.7 and 7.8. Without accounts it was 4.2 and 4.5.

One last run of 36 s on a build shortly before 653dab8b, on three nodes, did not confirm that gain. Before the loss the p50 was 21 ms against 10, and the p99 48 against 19.
In the 14 s after it the p99 was **569 ms against 34**, which is worse than in the table. Both audits were clean. The run is shorter, and has shorter steps, so the two do not compare exactly.

### After a failover

**The 569 ms never recurred, and its cause is not known.** With each rack killed in turn, the second of the failover had a p99 of 51 to 63 ms. So claims wait for nothing special then. The shorter gaps were kept, and not timed alone.
Reading and profiles found four other things.

| Change | Its own gain |
| --- | --- |
| Mail has no namespace, so the scheduler took it for a light tenant. Any backlog of 256 writes then cut every window to 48 for a second. It no longer does. | The last two columns below |
| A task with accounts wakes from its shortcut. It had folded its whole history at each call. | Waking fell from 4.4% of the CPU to 2.5%, in one pair of profiles. |
| A claim stays encoded while it asks, and a follower reuses its list of records. | Those had been 9% of the garbage in one profile. Not timed alone. |
| Mail leaves in the pass that judged its claims. | It had waited 0.4 to 0.8 ms for the next. Not timed alone. |

All four together showed no gain in one pair of runs at 4,200 effects a second, on five shared cores.
These are three runs of 43 s at 1b8f240c, side by side on a quiet 32-core machine with one disk. Steps think for 0.7 to 2.5 s, calls take 0.3 to 0.9 s, and a rack is killed at 28 s, with no orphans. Every audit was clean.

| | No accounts | One card | One card, without the first change |
| --- | --: | --: | --: |
| CPU µs an effect | 496, 454, 461 | 566, 527, 537 | 574, 529, 559 |
| p50 before the loss, ms | 13, 12, 11 | 28, 23, 22 | 30, 24, 23 |
| p99 before it | 25, 23, 23 | 51, 48, 42 | 72, 48, 57 |
| p50 in the 15 s after it | 14, 13, 12 | 33, 32, 33 | 39, 33, 50 |
| p99 then | 26, 25, 21 | 82, 87, 90 | 103, 84, 117 |

So the p99 is 2.1 times that without accounts in calm, and 3.5 times after the loss. The rest is an ask's trip, each part of which waits for a pass of a busy loop.
These are its mean waits at another node after the loss, from one traced run on the shared cores, before the four changes.

| Part | ms |
| --- | --: |
| To the account's leader | 1.5 |
| Reading the slot's page beside the loop | 0.7 |
| Waiting for a round | 0.8 |
| The account's commit, which is all that the design demands | 2.4 |
| Back | 1.0 |

## Claims that name no account

The [batched load](batched-peak.md) names none. The commit before accounts (aa57160d) carried 62,000, 67,000 and 65,000 effects a second.
The one that added them (7e465898) carried 68,000, 90,000 and 72,000, each just afterwards. So no loss shows, though the machine's noise would hide a few percent.

## Wrong guesses

- That a follow-up need only count its increase. A capture has none ([QA14](bugs/QA14-follow-up-slips-past-an-account.md)).
- That mail waited for other mail's reads. With a read for each, the p99 after the loss was 135 ms (118 to 230), so that was dropped.
- That mail which is rejected as late makes the tail. None of 430,000 was before the loss, and 20 to 47 were in each run after it.
- That the trip to a lane for a slot's page matters. Reading on the loop saved 2 to 6% of the CPU, and no time.
- That code which does not run costs nothing. One `slices.Backward` over verdicts moved every claim's verdict to the heap. The test of a lone booking's allocations caught it.

## Limits

- A slot account grows with the effects that stand in it, by one span each. Each task also keeps one `told` record for each place at which it holds something.
- One account lives in one partition, whose leader bounds its rate.
- A period begins where the time zone data of the first leader to count money in it says.
