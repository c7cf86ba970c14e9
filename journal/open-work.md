# What is left to do

[The known issues](../docs/known-issues.md) lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. **TB9, a wrong result that nothing lists.** A batch's declined item is judged anew in a retry, if its step later filled that slot. The cure needs an answer for each member in `ClaimAll`, and in the three SDKs.
2. **TC1, a backlog that never drains.** After [a provider's outage](provider-outage.md) the retries of shed steps keep the nodes saturated. No audit of those runs has ended, so it is not shown that they lose nothing. It has no expected failure yet.
3. [The exhaustive check](exhaustive-check.md) has no accounts, groups, `replaces` or `of`. TB2, TB6 and TB9 were all there. Add those calls before fixing more of the retry rules.
4. MO7: a stored task whose name is not in NFC can gain a twin.
5. A step that failed at level 6 has no record of its refusals, so its retry at level 7 may be granted them, as on 0.8.0. So may a refusal after 1,100 booked calls.
6. A general guard for `reconcile`. A line that it cannot place leaves no trace in its task, so only the exit code keeps an operator from releasing a retry that repeats the call.

## Checks of 0.9.0

[The exhaustive check](exhaustive-check.md), [the record of the three SDKs](sdk-record.md) and [the second readings](second-readings.md) have their own results.
**The exhaustive check's finish line is not met:** 4 calls with one failure, and 3 with two, have not run whole on the present rules. `.ci/sweeps exhaustive` takes about four hours of one core.

| Check | Commit | Result |
| --- | --- | --- |
| The 133 Python cases | 784a48d1 | All hold |
| 1,000 generated trips, seed 968286 | 784a48d1 | All hold. 53% of the faulty ones were listed or refused, and none of the mildly faulty. |
| `test/promises` with 48 tasks at once, on one node | 4865a1e3 | No violation in 927,191 events. The million events before it found LN4 and LN5. |
| The fleet through a rack loss | b434714c | A clean audit |
| The expected failures of the known issues | | Not run since the cures. Some scripts may need the upgrade steps. |

A tester retried about 1,100 tasks of real 0.8.0 nodes during and after a roll. Of some 500 that were judged, 42 differed from a run with no failure, unlisted.
The 12 that were read look like 0.8.0's own faults in retries. No run on 0.8.0 alone was made, so it is not shown that the roll adds none.

## Least tested in 0.9.0

- The fixes of the testers' finds, TA1 to TA6 and TB1 to TB8, were not tried by a second tester.
- The testers only read the code of `needs_token`, pending checks, the default deadline, the cancel key and `cancel_effect`. They did not try the OpenAI, Pydantic or Vercel adapters, or a real Temporal server.
- These tests were not seen to fail first: those of the refusals of unstated money, MO1, MO2, MO3, K713, AD3, AD6, A709 and A717, and most tests of the new options, which 0.8.0 lacks.
- Most scripts in `test/finds` were written for 0.8.0, and were not upgraded. Expect a refusal for want of a `request`, a purpose or a currency.
- The Python extras allow temporalio 1.38 and pydantic-ai 2.85, on which the adapters' own tests were not run again.
- [The model](model.md) knows neither stated payments nor the call book.
- Steps that began on 0.7.0 have no call book, and 15 of 250 such trips booked again on a retry.
- Two failures on overloaded cores are not traced: a refused connection in TypeScript's conformance run, and an unlisted loss in `test/promises` with seed 5. Nor is a run of five nodes with TLS and cuts that never recovered.
- The console's `people.test.js` failed once on overloaded cores, with a closed TLS socket. That is not traced.
- The saturated fleet (QC7), whose first rig is lost, and 100,000 mixed simulator seeds, which need about 13 hours of one core.

## Leads

These may lose money or a booking:

- The model's seed 14896: a replacement of a disputed room begins its cancellation, and is CONFLICT when it is judged again. One scenario did not show it.
- When an attempt's end voids an unread replacement, the budget seems to drop the dearer share. One scenario did not show it.
- Two plain Python functions with one name, slot and arguments pass for each other if the retry runs in another process ([stated requests](stated-requests.md)).

These are safe:

- An unstated rollback that undoes everything is told of its old decline in every retry. It is not listed, since nothing stands.
- A stated rollback that stops halfway leaves a later item DRIFT, unless that has `in_loop`.
- A step that goes on after a declined charge, and books something else, has its retry's refund DRIFT.
- Cancelling a booking by its first token, after the step's own `add`, is CONFLICT.
- The refusal of a fixed amount (MO1) comes only once a task has had a refund, and so may not show in a program's first run.
- `feeOf`, `correctionSince` and `leaveUnreturned` walk a history with no limit, and a group of claims has no limit on its total cost. One such walk took 76 ms in a task of 40,000 steps.

## To delete with level 6

The guesses of `guess.go` stay, since level 6 must answer as 0.8.0 does and imports may amend a charge. `equalRefund`, `saysMoreThan`, `wasUnansweredAt`, `outgrewRise`, `risesToPrice` and about 75 scenarios with `level=6` can go once no upgrade from 0.8.0 is owed.

## Design that is not as planned

- Totals and budgets read the balances of which entries are the differences. They [do not add entries up](money-as-parts.md).
- STEP_DIED and OVERDUE are raised and withdrawn by events, not computed.
- The MCP proxy does not use stored turns, since MCP shows no turn's bounds.
- A lone booking takes 2.3% more instructions than in 0.6.0.
- Only Go's `Connect` lets a busy node put off its handshake.
- A FOUND follow-up has no entry until a retry, a person or `reconcile --apply` keeps it. It is listed as waiting meanwhile.

## Seen, and not traced

None of these has an expected failure.

- `TestDev` failed once: just after `dev` was ready, the first node heard from neither peer for at least 1.5 s. A stalled disk or unread sockets would both fit. It did not recur in 1,381 starts, some beside heavy use of the cores or the disk. A console test once saw four troubled groups just after a founding.
- Twice, 24 nodes did not start within 90 s on two shared cores. On free cores they take 3 to 5 s.
- In the scale model, erasing the oldest thirtieth writes far more from 256 GB on.

## Goals that are missed or not measured

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [The wait after a rack loss](marks.md) | 40 ms (36 to 149), for a goal of 30. In calm it is 21, for 15. | Seconds with no collection already have 26 to 35 ms, so cut a write's CPU. Find why three runs had a worse calm p99 after the marks were shortened. |
| [The batched peak](batched-peak.md) | Level with 0.6.0: 0.86 of Valkey's for a goal of 1.5, and 11% of the bare ledger's for 18%. | Two shards on two cores. |
| [200,000 live attempts](live-attempts.md) | The p99 at 29,600 effects a second is 642 ms, for a goal of 100. | Spread the generator out, and trace the collections. |
| [The SDKs](client-speed.md) | See [the figures](../docs/performance.md#the-sdks). A lone caller waits 2 to 6 times its floor, for 1.5. | Python's collector, and wake-ups between threads. |
| [Upkeep](pacing.md#the-present-pacer-at-full-size) | On a busy host, a backup made 41 MB/s for a goal of 60, and a rebuild 119 for 150. Retention gave 2.3 times the calm p99. | Run `bench/old-store/run.sh` on a quiet host. |
| [100 million tasks](large-store.md#the-second-run) | Three peaks kept 66 to 104% of a new store's, and one just after a kill 53%. | Read the names sooner. |
| [More nodes](more-nodes.md) | 30 machines had a p99 of 293 ms for a limit of 120. On one machine, twelve nodes had 54 ms at twice the rate of three. | A real network, and a disk for each node. |
| [300 nodes](more-nodes.md) | On 21 shared cores, 57 effects a second fitted and 150 did not. A restart of all at once, which dials every pair, is untried. | Fewer wake-ups in an idle node. |
| [300 partitions](partitions.md) | 63 to 83% of the peak of 12, for 85% | Raft's cost for each entry. |
| [One card at the peak](accounts.md) | The p99 is 48 ms against 23 without accounts, and 87 against 25 after a rack loss. One earlier run's 569 is not explained. | Fewer passes in an ask's trip. |
| [Feed and index](feed.md) | The fleet's p99 is 14 to 27% higher with them, for a goal of 10%. The cause is not traced. | Store a checkpoint's batches as one record. |

## Tests that cover less than they did

- The benchmark of upkeep gives the backup its own cores, and times erasure on warm nodes.
