# What is left to do

[The known issues](../README.md#known-issues) lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. **Wrong and unlisted:** [ZM1](bugs/open/ZM1-a-new-charge-with-no-needs-drops-a-flight.md) and [ZM2](bugs/open/ZM2-a-rooms-refund-takes-a-flights-money.md), which have had no attempt, and [ZA9](bugs/open/ZA9-a-declined-spelling-hides-a-second-payout.md). [Who has paid](who-has-paid.md#what-it-does-not-catch) lists what else its rule misses. By reading, a client that leaves `strict` out still has YM3.
2. **Worse than 0.9.0:** [ZM5](bugs/open/ZM5-a-close-waits-for-a-cancelled-debit.md), [ZM4](bugs/open/ZM4-a-voided-debit-that-is-gone-stays-pending.md) and [ZM3](bugs/open/ZM3-a-taxed-charge-for-a-kept-room-is-listed.md). In a tester's 2,500 overlaps, 12 trips that 0.9.0 finished rightly are UNDONE and listed.
3. **No tester has tried** the fixes of YM20, YU2, YO9, WM4, ZA1 to ZA8, ZO1 and XL7, or YG16, YG17, YR4 to YR6 and the YA fixes. ZM6 to ZM10 had only their scripts run again. The MCP proxy's half of YC9's second fix has never run.
4. **Two of the simulator's judges excuse needless listings** ([the readings](second-readings.md#0100)). With a narrower `keptBeforeBooking`, seed 9000000220 shows a charge that is listed because a *flight's* claim was UNRESOLVED over it. Seeds 104570 and 120099 failed on earlier builds, and may only have shifted.
5. **Not run on the final code:** `.ci/sweeps`, the polyglot cases, `test/trips`, most scripts of `test/failures`, each stated limit at its size, a full disk for 30 minutes, and an overload with a rack lost. Many finds' controls were not run again. The direct path has had no tester at full rate, or in a group of one.
6. **[OU1](bugs/open/OU1-slow-calls-begin-no-outage.md)** fences nobody now, but its script still fails on other work's p99. OU2 and OU3 were split from it and from XL6.
7. **Level 6's rules are still there,** and `ledger` has grown by over 1,500 lines. N615, SP2, L201, RQ1, VD6, VD2, VE9 and J18 had no new attempt.
8. **Most contradictions between the manual's pages are settled, but not** those on `keep` at the gateway, on a retry that is handed what its step cancelled, or on the law's exceptions. Nor are the gaps of the outside judges in [OC5](bugs/OC5-complaints-of-the-last-record.md)'s fourth and sixth rows, or the second readings of LE10, TG5 and the generator's warm-up.
9. [The exhaustive check](exhaustive-check.md) has no parallel calls, turns, approvals, `amends`, imports or restores, and takes any listing for right. It has run a hundredth of the trips of four steps. The simulator has no entries near the largest size, and no general guard keeps such an entry from being proposed.

## The outside record of the faster code

Each run of `wire` and `sdks` had power cuts, and none lost an acknowledged write. Only the last three rows are of the final code.

| Load | Commit | Result |
| --- | --- | --- |
| `wire` | 0d5b5ea8 | Not judged: a node's removal took over the rig's 20 s on overloaded cores. An idle one takes 2.6 s, as on 0.9.0. |
| `wire`, with the same seed | d6944dd9 | Every promise held, in 266,155 requests under 41 kinds of fault. |
| `wire --witness --shards 2` | b8b44e19 | Every promise held. |
| `sdks`, three times | 0d5b5ea8, e909c669 and one between | Each had one complaint, of [a listing that its judge did not know](bugs/CI15-the-checker-of-promises-lacks-a-listing.md). With the mended judge those records have none. |
| `roll` from 0.9.0 | b8b44e19 | No complaint, but it did not wait for level 8. It now does. |
| `wire`, seed 101 | 23b72c0c | Every promise held, in 264,733 requests. |
| `sdks`, seed 102 | 23b72c0c | No complaint, and no forgery missed |
| `roll` from 0.9.0, to level 8 | 23b72c0c | No complaint in 2,672 trips. No sector was dropped. |

## The finds of 0.10.0

| Landing | Testers | Finds | Bred by a fix |
| --- | --- | --: | --: |
| First | Three on 0.9.0 and the first fixes: a record with holds, captures, accounts and deadlines; money through each client; the tools on six nodes | 29 | 3 |
| First | Four on the fixes: the gateway and unsent calls, the money rules, the nodes and tools, the adapters | 49 | 27, and 8 more in part |
| Second | One on the money rules, loops and long searches | 12 | 7, and 4 more got round a fix |
| Second | One on the direct path and the reused memory | 0 | |

A quick test of a rule often passes where CI's full simulator or exhaustive check fails. Any change of timing also moves the simulator's seeds, which has shown three old faults of its judges.

No tester saw an acknowledged write lost. Their own checkers and loads are not in this repository, but for the scripts of the bugs that stay open.

These fixes trade a wrong answer for a refusal or a listing of some right programs. Each deserves a better cure.

- A LangGraph graph that resumes after a crash past its handoff, and charges again, is `Unmet`.
- A retry's model that rightly skips done items on its way to a new one has them listed (XM9).
- A fixed addition with tax leaves its charge listed after a booking has changed.
- A job that only repeats an amount which is known to be wrong (XM3, XM7) never finishes.
- A reconciled swap with no `replaces` is UNDONE (U703, which withdrew O711's fix).
- The MCP proxy asks a task that rightly pays first for `despite`, once (XM13).
- A key that must use a budget cannot bring an `outside_sale` (XA4).

These leads could be losses or wrong answers, and nobody had time for them. They were read, and not run, unless they say otherwise.

- Under load, one card once counted 200 too much. WM4 would explain it, but that record is lost.
- A dead worker's claims count as a provider's pile, so one that was idle was paused for 38 s. That was run once.
- A gateway that repeats a refund's cancel after the debit has failed takes that for a void.
- A reused claim keeps its `text`, `step` and `canceller` until they are set. No write through a dropped one was found.
- A `unique` check judges a record by the fields that it shares with the request, which is evidence and no proof.
- A salvage drops the calls that only the earlier of two histories has.
- A provider's queue keeps a rolled-back partition's checks for up to 8 s, and they are not search-only.
- A limit that was lowered in a lost history is high again after the hold. Only that history knew it, so no fix was found.
- The leader may change between two pieces of an attempt's end ([unsent calls](unsent-calls.md#what-is-left)).
- The leads of the testers of 0.9.0 on stalls, crashes and restores were mostly not tried.

## Speed, scale and failures

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [The fleet's p99](smaller-heap.md#what-stands-in-the-way) | 20 ms in calm and 29 after a loss, for goals of 10 and 20, at a peak of 1.6 GiB a node. One collection at full load is four to seven tenths of the slowest 1%. | Measure the sweep. Then reuse frames and entries' bytes, which are a fifth of the garbage. |
| [Higher rates](figures-of-0.10.md) | The p99 is 57 ms at 9,600 effects a second, and 236 at 12,000, for a goal of 50. The batched peak is 0.82 of Valkey's. Two thirds of its shard's time is judging. | [The shares of a node's CPU](direct-entries.md#what-is-left) |
| The log's asynchronous writes | They are outside the simulator, and have met neither short writes nor arm64. | |
| [Thirty nodes](relay.md) | With relays one cluster of 30 carries 77 to 89% of what ten of 3 do, at up to 4.9 times their p99. A fifth of the leaders moved in five calm minutes, for 2%. On 300 nodes the p99 after a loss is 2.4 times that in calm, for a goal of 2. | Move the replicas of starved machines. |
| The relay | Workers do not fall back on the nodes when it is down. It has no metrics. Without relays, an overload on 300 nodes is not shed. | |
| Growth from 3 nodes to 30 | It needs `--partitions 30`, which cost three nodes of 0.9.0 40% of their p99 after a loss. With [direct entries](direct-entries.md) a write is as quick with 48 as it was with 12, but that p99 was not measured again. | Measure it, and then raise the default. |
| [Sick nodes, outages and surges](sick-nodes.md) | That page has each fault, by script and on the fleet. | Its last table. |
| [The SDKs](client-speed.md) | Python makes 1,700 to 2,200 steps a second, for 2,500. | |
| [The gateway](gateway.md) | It adds 0.2 ms at 1,000 effects a second, 1.0 at 3,000, and 1.4 with large bodies. At 3,000 it takes 1 to 9% more CPU than 0.9.0's, untraced. It has no metrics. | Reuse the buffers of large bodies. |
| [Buckets](buckets.md), [packages](release.md) and [traces](traces.md) | Never tried on AWS, on any program but linux/amd64, or with a real collector. The dashboard's queries ran on Prometheus, but no Grafana has loaded it. A bucket's backup is read again at each start, at 22 MB/s. | Fetch ahead. |
| Plain effects | Wayfarer covers only `assume_done`. The other three options meet faults only in the simulator. | |
| A pipelined Commit | Built in 21646466, and taken out. | Explain its p99 over a whole run, and have the simulator's agents use it. |
| A lookup's `read` is not awaited | Of 120 workers that were killed just after it, one left a claim to a person, where none had. | |
| A silent address among several of one name | By the code, it costs a new client 250 ms in TypeScript and 3 s in Python. | |

## Checks of 0.9.0

[The exhaustive check](exhaustive-check.md), [the record of the three SDKs](sdk-record.md) and [the second readings](second-readings.md) have their own results.

| Check | Commit | Result |
| --- | --- | --- |
| The 135 Python cases, and 19 polyglot ones | 8dc212d2 | All hold, but two only when run apart |
| 2,000 generated trips | 32f09281 | All hold |
| `test/promises` with 48 tasks at once, on one node | 4865a1e3 | No violation in 927,191 events. The million events before it found LN4 and LN5. |
| The fleet through a rack loss | 3e44b633 | Three clean audits |
| The expected failures of the known issues | de2000b6 | 24 of 25 fail for their stated reasons. VC9, which depends on load, passed once. |

A tester retried about 1,100 tasks of real 0.8.0 nodes during and after a roll. Of some 500 that were judged, 42 differed from a run with no failure, unlisted.
The 12 that were read look like 0.8.0's own faults in retries. No run on 0.8.0 alone was made, so it is not shown that the roll adds none.

## Least tested in 0.9.0

- No tester has tried the default deadline of an hour, or the example for Mastra.
- These tests were not seen to fail first: those of the refusals of unstated money, MO1, MO2, MO3, K713, AD3, AD6, A709 and A717, and most tests of the new options, which 0.8.0 lacks.
- The Python extras allow temporalio 1.38 and pydantic-ai 2.85, on which the adapters' own tests were not run again.
- [The model](model.md) knows neither stated payments nor the call book.
- Steps that began on 0.7.0 have no call book, and 15 of 250 such trips booked again on a retry.
- Two failures on overloaded cores are not traced: a refused connection in TypeScript's conformance run, and an unlisted loss in `test/promises` with seed 5. Nor is a run of five nodes with TLS and cuts that never recovered.
- The console's `people.test.js` failed once on overloaded cores, with a closed TLS socket. That is not traced.
- The saturated fleet (QC7), whose first rig is lost, and 100,000 mixed simulator seeds, which need about 13 hours of one core.

## Leads

These are safe:

- A guarded call that fails, with a dearer fallback in its slot that has no guard, is STALE and asks again for ever.
- After a rollback, a retry with the newest approval is STALE for a call that was approved and made.
- `is_pause` is false for the pause of a local activity.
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
| [The batched peak](batched-peak.md) | Level with 0.6.0: 0.86 of Valkey's for a goal of 1.5, and 11% of the bare ledger's for 18%. | Two shards on two cores. |
| [200,000 live attempts](live-attempts.md) | The p99 at 29,600 effects a second is 642 ms, for a goal of 100. | Spread the generator out, and trace the collections. |
| [Upkeep](pacing.md#the-present-pacer-at-full-size) | On a busy host, a backup made 41 MB/s for a goal of 60, and a rebuild 119 for 150. Retention gave 2.3 times the calm p99. | Run `bench/old-store/run.sh` on a quiet host. |
| [100 million tasks](large-store.md#the-second-run) | Three peaks kept 66 to 104% of a new store's, and one just after a kill 53%. | Read the names sooner. |
| [300 partitions](partitions.md) | 63 to 83% of the peak of 12, for 85% | Raft's cost for each entry. |
| [One card at the peak](accounts.md) | The p99 is 48 ms against 23 without accounts, and 87 against 25 after a rack loss. One earlier run's 569 is not explained. | Fewer passes in an ask's trip. |
| [Feed and index](feed.md) | The fleet's p99 is 14 to 27% higher with them, for a goal of 10%. The cause is not traced. | Store a checkpoint's batches as one record. |

## Tests that cover less than they did

- The benchmark of upkeep gives the backup its own cores, and times erasure on warm nodes.
