# What is left to do

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. A tester for the fixes that have had none. They are in the next section.
2. The wrong money that has a fix left to try: R516, and the rest of A502, which also needs its expected failure.
3. All the finds' scripts on one commit, 5,000 generated trips, and the roll from 0.7.0. Each held at some point of the release, but not on its last commit.
4. The README's figures on a quiet host. [The last runs](costs-of-0.8.md) were noisy.
5. A check of all three SDKs' recorded requests under every kind of fault, with its rig in the tree.

## Least tested in 0.8.0

- **No tester has tried these fixes:** O524, O525, SG2, QA8, VC14, VC5, J16, S205, VC2, VC4, VC6, VC8, VC9, VF1, VF9, CI1 to CI7, and those of A501 to A512, R511 to R515 and U501 to U505.
- The testers of the other fixes had no time for the console, search, wrong clocks, `vouch`, VC10, G214, K80, T210, OR8, VB9, VB10, VB14, U406 or U407.
- The fixes of the finds from 501 on caused over 20 more bugs, so expect some in the list above.
- [The second readings](second-readings.md) say which changed tests have had one. `wayfarer` sets `SendsToken`, so its fault runs leave out PY4's writes.
- Three failures on overloaded cores are not traced: a fenced attempt in Python's `test_reads_that_race_the_mark` (seen twice), a refused connection in TypeScript's conformance run,
  and an unlisted loss in `test/promises` with seed 5. Nor is a run of five nodes with TLS and cuts that never recovered, where the rig's proxy is suspected.
- `wayfarer`'s twenty generated workloads of 5 s had clean audits, but their generator is not in the tree.
- Many tests of the first fixes of stalls, requests, keys and time were not seen to fail without them. Nor were the scenarios of K502, K510, K518, K526 to K528, R512, R513 and U502. Their scripts were.
  The same goes for most tests of C501 to C521, and for those of VB14, VB18, C313, N106 and H10. Nobody has compared the successor of `TestAViewThatTheLogOutrunsPinsItNoLonger`.
- 20 million tasks and the saturated fleet have not run again. No clean run of 100,000 fresh seeds of the simulator is on record.
- The generated sales, shares and retries have each passed 100,000 fresh seeds, but not on the last commit.
- `observed_trips_match_their_twins.py` and `workers_recover_from_an_outage.py`, in `test/finds/clients`, are not in CI.
- [The model](model.md) runs at level 5, and knows neither stated purposes nor the call book. Seven transcripts of `replay.txt` are pinned to that level.
- The record check of `test/finds/core` judges 143 of 152 core promises, many only in their main case, and none of the clients'. It still objects to turns that pass and are half made.
- Steps that began on 0.7.0 have no call book, and 15 of 250 such trips booked again on a retry.
- The store's and the sockets' buffer pools have not been reviewed for ownership. A claim that needs 1,000 receipts of 1 MiB reads them all.
- Scripts for 0.7.0 that run `key create --role agent` need `--allow all`. The copies in `test/finds` have it.
- Each README in `test/finds` ends with its tester's leads.

## Outside checks that do not hold as written

| Check | Why | With the changelog's upgrade step |
| --- | --- | --- |
| Generated trips | A model with nothing to pay makes no call, and is UNMET (TU1). | 5,000 of 5,000 held, with `requires=[]` and refunds that state their key. |
| A roll from 0.6.0, with a restore | An old backup needs `--unsigned`, restored keys are suspended, and a page of a long list has no `totals`. | All three scenarios held. |
| Python and TypeScript workers under node faults | Its steps catch failures, and then cannot finish (KU9). | See below. |
| A hold captured by plain amendments; two shops with one task name; a credit shared by orders | The ledger cannot know. | Copies that state the purpose, the `input` or the account hold. |

[Their last run](released-checks.md) held, except for the workers' check. That failed on one task of 2,012: a failed replacement, which is listed as LOST, and which its checker never allows.

## Design that is not as planned

- Totals and budgets read the balances of which entries are the differences. They [do not add entries up](money-as-parts.md).
- STEP_DIED and OVERDUE are raised and withdrawn by events, not computed.
- The MCP proxy does not use stored turns, since MCP shows no turn's bounds.
- A lone booking takes 2.3% more instructions than in 0.6.0.
- Only Go's `Connect` lets a busy node put off its handshake.
- A FOUND follow-up has no entry until a retry, a person or `reconcile --apply` keeps it. It is listed as waiting meanwhile.

## Seen, and not traced

None of these has an expected failure.

- All upkeep jobs at once [nearly stopped new work](pacing.md#the-present-pacer-at-full-size).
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
