# What is left to do

[The known issues](../docs/known-issues.md) lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. **No outside record has checked the new replication.** Commits without the leader's disk, the lasting witness, and full disks have the simulator, and their authors' runs. They need a record under load, with power cuts and old disks.
   One restart on a full disk logged "lacks entries that it once acknowledged", with a clean audit. That looks like a false alarm, and was not traced.
2. **No tester has tried** the fixes of TD1, TD4, TD5, TD14, TD17, TD18, MO7 and RW2 to RW5, or PROVIDER_DOWN. Their SDK tests, and those of MO7 and RW5, were mostly not seen to fail first. TD15 and TD16 were not run again on real nodes.
   Nobody else has read the changes to `wayfarer` on which the scripts of failures now run: it waits as PROVIDER_DOWN says, and keeps more room for garbage.
3. [RW4](bugs/RW4-a-retry-is-granted-a-refusal-that-its-book-lacks.md) leaves four cases in which the retry of a step from level 6, or with a full book, makes a call that its first attempt did not.
4. [The exhaustive check](exhaustive-check.md) has no parallel calls, turns, approvals, `amends`, imports or restores.
5. The wait after a rack's loss. [The write's path](write-path.md) ends with where to begin: the second in which the retries arrive, and then the CPU of each message.

`.ci/sweeps` has not run on the present rules: neither the exhaustive check's finish line, nor the cases and trips. Of the cases, `one_disk_stalls` and `new_setting_misses_far_nodes` last failed, on overloaded cores.

## Speed, scale and failures

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [Thirty nodes](where-the-time-goes.md) | One cluster of 30 carries 62 to 65% of what ten of 3 do, for a goal of 80%. | Packets to and from clients. Renewals are about as many calls as writes. |
| [300 nodes](where-the-time-goes.md) | Two runs, on hosts too unlike to compare. At 160,000 effects a second the queue is in the network, and nothing is shed. | Old and new in turn on the same machines. One starved node's handshakes also prolong leases everywhere. |
| Growth from 3 nodes to 30 | It needs `--partitions 30`, which costs three nodes 40% of their p99 after a loss. | Several partitions in one group. |
| [Sick nodes](sick-nodes.md) | Met on nodes of one core at 2,000 effects a second, and missed on the fleet at its peak. Those runs had a shorter TCP timeout, which was then taken out, so the rows of packet loss must be run again. One run at a loss of 10% fails without it. In a surge a starved node still fences a few healthy attempts (RD1). | That page's last table. |
| [A provider's outage](provider-outage.md) | It drains, with clean audits. A bystander's worst p99 is about three times its calm one, and at 4,000 effects a second the script exited with 1. | A quiet host, and a million waiting steps. |
| [A surge](surge.md) | The script exits with 1: a few seconds are just over 100 ms. | That page's last table. |
| Full disks and the witness | Not run on the fleet at its peak. The chart has no volume for a witness. In a shortage, the retry of a task that has left memory counts as new. | |
| [The SDKs](client-speed.md) | Python makes 1,600 steps a second, for 2,500. TypeScript makes 4,400 on 0.8.0's nodes, but **2,800 with eager rounds,** for 5,000. | Fewer answers may share a message. One change for that was timed only on a busy host. |
| Starved hosts | On 30 noisy machines, leaders moved 113 times in five calm minutes. One local run of 30 nodes, whose generators were up to 5 s late, fenced 16,439 attempts. | |
| A pipelined Commit | Built in 21646466, and taken out. | Explain its p99 over a whole run, and have the simulator's agents use it. |
| A lookup's `read` is not awaited | Of 120 workers that were killed just after it, one left a claim to a person, where none had. | |
| A silent address among several of one name | By the code, it costs a new client 250 ms in TypeScript and 3 s in Python. | |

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
- Most scripts in `test/finds` were written for 0.8.0, and were not upgraded. Expect a refusal for want of a `request`, a purpose or a currency.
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
