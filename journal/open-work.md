# What is left to do

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. Wrong money or bookings that nothing lists, with a fix left to try: A714, A718 and A719 (name a LangGraph checkpoint by its step), R716 and R718 (a retry's priced calls after a decline), R708, R710, R714, A705, A717 and the rest of VE6.
2. What 0.7.0 gets right and this release does not, or that its own fixes brought: R718, R719, U711, A702, A709, and in Python A703 and A717. Where the fix that caused one is known, it stays because its own bug was worse.
3. The saturated fleet (QC7), whose first rig is lost, and 100,000 mixed simulator seeds. Those need about 13 hours of one core.
4. A general guard for `reconcile`. A line that it cannot place leaves no trace in its task, so only the exit code keeps an operator from releasing a retry that repeats the call.

The rules for a retry after a decline are the least settled. Each of their last three rounds of fixes bred new bugs, one of which crashed nodes. Run `test/finds/core/lib/reruns.py` on any change to them.

## Checks of the release

| Check | Commit | Result |
| --- | --- | --- |
| The scripts of the known bugs in restores, standbys, books, money, connectors and stalls, with their variants | 0cfdaef1 to 5efdc3e0 | All right |
| The roll from 0.7.0 | 5efdc3e0 | Three of three scenarios held. |
| 5,000 generated trips | 5efdc3e0 | As written, one passed its 150 s, behind a claim that PY4 leaves to a person. With refunds that state their key, and another seed, all held. |
| The outside cases | 5efdc3e0 | 143 of 146. The other three are [below](#outside-checks-that-do-not-hold-as-written). |
| 100,000 fresh seeds each of sales and shares | 93ed1b76 | Clean |
| 100,000 fresh seeds of retries | 93ed1b76 | Seven failed (R719). Another 100,000 found R730. |
| Fresh mixed simulator seeds | c261285d | 4,500 of 4,500 clean |

Many rules changed after 5efdc3e0. [The record of the three SDKs](sdk-record.md#runs) is later.

## Least tested in 0.8.0

- **Testers only read these fixes, or only ran their own scripts again:** R601, R602, R608, R609, U604, U609, VC2, VC6, CI1, CI2, CI5, C702, O702, O704, O712, O716, O718 and K705.
  The last mends of the finds from 701 on had about ten minutes of a tester each, without node faults.
- Of about 100 finds from 701 on, about a third came from other fixes among them. So expect more.
- [The second readings](second-readings.md) say which changed tests have had one.
- The tests of O710, O712, O714, O716, O790, U704 and U712 were not seen to fail without their fixes. Their scripts were.
- The testers' generators for the R and A finds from 701 on were not kept. Each find has its own script.
- On a fresh checkout, the expected failures of A702, A703, A705 and A717 could not judge: `npm ci` failed, probably because they ran it at once. Run one first.
- Two failures on overloaded cores are not traced: a refused connection in TypeScript's conformance run, and an unlisted loss in `test/promises` with seed 5. Nor is a run of five nodes with TLS and cuts that never recovered.
  The lost lease in Python's `test_reads_that_race_the_mark` was probably a long garbage collection. It recurred once, with three test workers on two cores.
- With the race detector, the search of `test/promises` once passed its 20 s in 36 runs on four cores. That record is clean without the detector.
- Many tests of the first fixes of stalls, requests, keys and time were not seen to fail without them. Nor were most tests of C501 to C521, the newer cases of `second_choices.txt`,
  or the tests of VB14, VB18, C313, N106, H10, C619, O603 and O604. Their scripts were. The ledger's newer scenarios were seen to fail file by file.
- [The model](model.md) knows neither stated purposes nor the call book. Seven of 10,000 fresh seeds disagreed at level 6, and are not traced.
- The record check of `test/finds/core` leaves out C9, C13, C73, C148, C151, C152 and most of C74. It judges many others only in their main case.
- Steps that began on 0.7.0 have no call book, and 15 of 250 such trips booked again on a retry.
- Scripts for 0.7.0 that run `key create --role agent` need `--allow all`. The copies in `test/finds` have it.

## Leads

Each README in `test/finds` ends with its tester's. These may lose money or a booking:

- The model's seed 14896: a replacement of a disputed room begins its cancellation, and is CONFLICT when it is judged again.
- When an attempt's end voids an unread replacement, the budget seems to drop the dearer share, as after a decline. The model passes only if it does the same.
- After a partly refunded charge is cancelled, a tip in its slot makes the next charge forget the refund.
- A late refund counts twice if its charge was replaced before its token was found. One that then fails is not listed.
- Whether a call with no token may have left is judged by its error's type, status and wording (K602).
- `reconcile` records no pending release. A pending sale that has had a refund still gives its cancellation a fee.
- A Python batch that prices and sends one item at a time spent 1,100 of a budget of 500.
- A charge that states no purpose is handed a hold by `keep`, and finishes unpaid.
- A companion's room still mends a nameless MCP failure, for a charge of all rooms.
- A step that raises because one of several follow-ups was declined is told so in every retry, and is listed (R712).
- `reruns.py` showed refused retries in about 5 of 900 steps: seeds 1381, 1396 and 1631 with `--once`, and 12104 and 12403 without.
- `feeOf`, `correctionSince` and `leaveUnreturned` walk a history with no limit, and a group of claims has no limit on its total cost.

## Outside checks that do not hold as written

| Check | Why | With the changelog's upgrade step |
| --- | --- | --- |
| Generated trips | A tool that dies before its read waits for a person (PY4), which can pass a trip's time limit. | 5,000 of 5,000 held, with refunds that state their key. |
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
