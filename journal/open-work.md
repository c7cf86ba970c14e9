# What is left to do

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

`.ci/run race-storage` had not ended after 28 minutes at 2712309c, where 33df3763 took nine. It is not traced, and without the detector the package passes in 38 s.
Seven of its tests take over 40 s each. Suspect `TestReadsBesideRewritesFindEveryChunk` and `TestReadChunksMissesNothingThatIsNewAndReadsLittleElse` first, since the fixes of VE9 and RQ1 changed their code. Then:

1. A tester for the fixes that have had none. They are in the next section.
2. The wrong answers that have a fix left to try: R603 (decide at the capture), K903 (another step's refund is goodwill while the change is unfinished), K609, N615 and the rest of VE6. VA1 and VD6 have untried narrowings.
3. On one commit: all the finds' scripts and their variants, 5,000 generated trips, the cases, the roll from 0.7.0, and 100,000 fresh seeds each of sales, shares and retries. Each held earlier in the release, before many of its rules changed.
4. `test/checks/sdks/run --seconds 720`, by someone who wrote no fix. Its two runs found K901 and K903, so it has yet to pass. With fewer seconds it has fewer faults than the old rig.
5. The saturated fleet (QC7), whose first rig is lost, and 100,000 mixed simulator seeds. About 4,100 ran before SM21 stopped a sweep.
6. The README's figures on a quiet host. [The last runs](costs-of-0.8.md) were noisy, and `wayfarer` now makes PY4's writes in half of its attempts.

## Least tested in 0.8.0

- **No tester has tried these fixes:** O603 to O609, O612 to O616, U601 to U609, R610, R611, the last form of R605, and the deleted pool of the Go SDK. O614 changes what Raft acknowledges.
  Those of A601 to A609 and R601 to R609 had only their own scripts run again.
- **Testers only read these:** SG2, QA8, J16, S205, VC2, VC4, VC6, VC8, VC10, VF1, CI1, CI2, CI5, OR8, VB14 and K604.
- Of the 85 or so finds from 601 on, about 35 came from other fixes among them. So expect more in the lists above.
- [The second readings](second-readings.md) say which changed tests have had one. CI9's change is its reader's own, and nobody else has read it.
- Two failures on overloaded cores are not traced: a refused connection in TypeScript's conformance run, and an unlisted loss in `test/promises` with seed 5. Nor is a run of five nodes with TLS and cuts that never recovered.
  The lost lease in Python's `test_reads_that_race_the_mark` was probably a long garbage collection.
- With the race detector, the search of `test/promises` once passed its 20 s in 36 runs on four cores. That record is clean without the detector.
- Many tests of the first fixes of stalls, requests, keys and time were not seen to fail without them. Nor were most tests of C501 to C521, the newer cases of `second_choices.txt`,
  or the tests of VB14, VB18, C313, N106, H10, A501, A507, A510, A604, C619, K606, O603 and O604. Their scripts were. The ledger's newer scenarios were seen to fail file by file.
- [The model](model.md) knows neither stated purposes nor the call book. Seven of 10,000 fresh seeds disagreed at level 6, and are not traced.
- The record check of `test/finds/core` leaves out C9, C13, C73, C148, C151, C152 and most of C74. It judges many others only in their main case.
- Steps that began on 0.7.0 have no call book, and 15 of 250 such trips booked again on a retry.
- Scripts for 0.7.0 that run `key create --role agent` need `--allow all`. The copies in `test/finds` have it.

## Leads

Each README in `test/finds` ends with its tester's. These may lose money or a booking:

- The model's seed 14896: a replacement of a disputed room begins its cancellation, and is CONFLICT when it is judged again.
- When an attempt's end voids an unread replacement, the budget seems to drop the dearer share, as after a decline. The model passes only if it does the same.
- After a partly refunded charge is cancelled, a tip or a released hold in its slot makes the next charge forget the refund.
- A late refund counts twice if its charge was replaced before its token was found. One that then fails is not listed.
- Whether a call with no token may have left is judged by its error's type, status and wording (K602).
- `reconcile` records no pending cancellation or release.
- `feeOf`, `correctionSince` and `leaveUnreturned` walk a history with no limit, and a group of claims has no limit on its total cost.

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
