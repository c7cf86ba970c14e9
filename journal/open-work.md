# What is left to do

[The known issues](../docs/known-issues.md) lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. **RW7 is a wrong answer that nothing lists,** unless the known issues no longer have it.
2. **`.ci/sweeps` has not run whole on the present rules.** That includes the exhaustive check's finish line.
3. **The outside record must be repeated after the last fix.** [The last one](outside-check.md) is of 6032c8bf. No run had five replicas, a standby, a restore, damage or packet loss. Nobody else has read its changes to `trips/tour.py`.
4. **No tester has tried** the relay, the fixes of TF1 to TF5 and RW4, the traces, the packages, or the console's new lists. TD1, TD4 and TD5 were tried only in Python.
5. [The exhaustive check](exhaustive-check.md) has no parallel calls, turns, approvals, `amends`, imports or restores. A run with an old yes can still finish over a later question, if another run came back to that question and died.
6. `ledger` still has `turns` and the task's storage in it, and has grown. `.ci/run` takes 26 minutes, for a goal of 20. The simulator's 16 minutes set the length of its first stage.
7. A fresh reader restated 41 of 49 paragraphs of the rewritten pages. The other eight were reworded, and not read again. `protocol.md` did worst, with 6 of 10.

## Speed, scale and failures

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [The fleet's p99](slowest-waits.md) | 19.5 ms in calm and 28.5 after a loss, for goals of 10 and 20. That took 4.2 GiB a node, on memory that had been written once beforehand. It was not timed in turn under a limit of 2 GiB. The wait for providers rose by half, untraced. | A write's median. A Begin's answer could say how long it waited, which would save renewals. |
| [An effect's CPU](cost-of-a-message.md) | It has not fallen. The fleet carries 8,600 effects a second within 26 ms, and collapses at 15,000. Four cores have no valid run. The batched peak is 1 to 15% under 0.8.0's in short runs, and 884c26b had shorter waits in two noisy pairs. | That page's last table. |
| The log's asynchronous writes | They are outside the simulator, and have not run on XFS or arm64. | |
| [Thirty nodes](relay.md) | With relays one cluster of 30 carries 79% of what ten of 3 do, for 80%, at 1.8 to 2.9 times their p99. A tenth of the leaders moved in five calm minutes, for 2%. | Providers' reports, and gathering a node's answers to a relay. |
| The relay | Workers do not fall back on the nodes when it is down. It has no metrics, and is in neither the simulator nor CI's conformance runs. Without relays, an overload on 300 nodes is not shed. | |
| Growth from 3 nodes to 30 | It needs `--partitions 30`, which costs three nodes 40% of their p99 after a loss. | Several partitions in one group. |
| [Sick nodes, outages and surges](sick-nodes.md) | That page has each fault, by script and on the fleet. | Its last table. |
| [The SDKs](client-speed.md) | Python makes 1,600 steps a second, for 2,500. TypeScript makes 4,200 to 4,700, for 5,000. | |
| [The gateway](gateway.md) | It adds under 1 ms only with small bodies at a high rate, and was timed only on a busy host. It has no metrics. MCP over HTTP has no test with kills. | A quiet host. |
| [Buckets](buckets.md), [packages](release.md) and [traces](traces.md) | Never tried on AWS, on any program but linux/amd64, or with a real collector. The dashboard's queries ran on Prometheus, but no Grafana has loaded it. A bucket's backup is read again at each start, at 22 MB/s. | Fetch ahead. |
| Plain effects | Wayfarer covers only `assume_done`. The other three options meet faults only in the simulator. | |
| A pipelined Commit | Built in 21646466, and taken out. | Explain its p99 over a whole run, and have the simulator's agents use it. |
| A lookup's `read` is not awaited | Of 120 workers that were killed just after it, one left a claim to a person, where none had. | |
| A silent address among several of one name | By the code, it costs a new client 250 ms in TypeScript and 3 s in Python. | |

Two tests of the Go client each failed once on overloaded cores, by their own sleeps: `TestADistantClientConnectsToSeveralNodesAndGreetsOne` and `TestAFreshStepDoesNotWaitBehindItsProcessesBacklog`.

## Checks of 0.9.0

[The exhaustive check](exhaustive-check.md), [the record of the three SDKs](sdk-record.md) and [the second readings](second-readings.md) have their own results.
**The exhaustive check's finish line is not met:** 4 calls with one failure, and 3 with two, have not run whole on the present rules. `.ci/sweeps exhaustive` takes about four hours of one core.

| Check | Commit | Result |
| --- | --- | --- |
| The 133 Python cases | 784a48d1 | All hold |
| 1,000 generated trips, seed 968286 | 784a48d1 | All hold. 53% of the faulty ones were listed or refused, and none of the mildly faulty. |
| `test/promises` with 48 tasks at once, on one node | 4865a1e3 | No violation in 927,191 events. The million events before it found LN4 and LN5. |
| The fleet through a rack loss | b434714c | A clean audit |
| The expected failures of the known issues | 779eb11f | 28 of 29 fail for their stated reasons. VC9, which depends on load, passed once. |

A tester retried about 1,100 tasks of real 0.8.0 nodes during and after a roll. Of some 500 that were judged, 42 differed from a run with no failure, unlisted.
The 12 that were read look like 0.8.0's own faults in retries. No run on 0.8.0 alone was made, so it is not shown that the roll adds none.

## Least tested in 0.9.0

- No tester has tried the default deadline, the MCP proxy's new rules beside node faults, sub-agents or streaming in Python.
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
