# What is left to do

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## First

1. The wrong money that has a script: observe-only mode, and what testers found in the fixes themselves (the ids from 401).
2. The unsafe defaults, and a failing test for each known issue that has none.
3. The console, and the weakened checks at the end of this page.

## Least tested in 0.8.0

- **No tester has tried the fixes of time, standbys, backups, salvage, `reconcile` or `import`,** nor mending or the Go client's recovery.
- A second reader found three checks looser than before. `sim/office.go` accepts a suspension of keys after a lossless switch. `audit/erasure.go` exempts tasks with an endless exclusive slot by the ledger's own word,
  and `wayfarer`'s lodging changed its unit to keep clear of that exemption. `backup/recheck_test.go` went with the partial check that it tested, and nobody has compared its successor.
- Two failures were seen once on overloaded cores, and are not traced: a fenced attempt in Python's `test_reads_that_race_the_mark`, and a refused connection in TypeScript's conformance run.
- `wayfarer`'s twenty generated workloads of 5 s had clean audits, but their generator is not in the tree.
- No tester has tried the last fixes: those of R405, R408, R410, M229, C308's second form, and the ids from A401 and U401. Nor has one run the Go and TypeScript halves of the approvals, or TypeScript's Stripe provider.
- The new tests of the stalls' fixes, most of those for requests and keys, and those of VD5, J27, Z204 and Z205 were not seen to fail without their fixes. Most of those bugs have a script that was.
- The scripts of L201, L203, L205, S203 and S207 have not run on their fixes. Nor have 20 million tasks, the saturated fleet, `--single` of S201, `--deleted` of Z203 or `--confirm` of F201.
- Of the generated tests, that of retries has passed 100,000 fresh seeds, and that of shares 10,000. That of sales failed 3 of 20,000: one was M229, and 1005688 and 1019342 look like mistakes of its own agency.
- No clean run of 100,000 fresh seeds of the simulator is on record.
- [The model](model.md) runs at level 5, and knows neither stated purposes nor the call book. Seven transcripts of `replay.txt` are pinned to that level.
- `test/promises` with seed 5 failed 7 of 25 runs with no fault. Its model does not expect a repeat of a claim whose effect has gone, or a replacement on other nights.
- The record check of `test/finds/core` covers about 80 of 152 core promises, and has three false alarms.
- The store's and the sockets' buffer pools have not been reviewed for ownership. A claim that needs 1,000 receipts of 1 MiB reads them all.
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

- `test/promises` reported one violation in the last check: a Begin that was answered as cancelled.
- All upkeep jobs at once [nearly stopped new work](pacing.md#the-present-pacer-at-full-size).
- `TestDev` failed once: just after `dev` was ready, the first node heard from neither peer for at least 1.5 s. A stalled disk or unread sockets would both fit. It did not recur in 1,381 starts, some beside heavy use of the cores or the disk. A console test once saw four troubled groups just after a founding.
- Twice, 24 nodes did not start within 90 s on two shared cores. On free cores they take 3 to 5 s.
- In the scale model, erasing the oldest thirtieth writes far more from 256 GB on.

## Small faults that are known

None of these has an expected failure either.

- A task that is shed keeps no place in the line, so in a lasting overload [a few wait 20 s or more](large-store.md#waits-of-22-s-while-filling).
- `review.proto` says that an event shows its claim as it was afterwards. An ACCOUNTED event shows it as at its commit.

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

- Random seeds no longer catch the planted read that joins an old round of confirmation. A staged scene does.
- The benchmark of upkeep gives the backup its own cores, and times erasure on warm nodes.
