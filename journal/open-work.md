# What is left to do for 0.7.0

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## Least tested

No independent tester has tried RU23 to RU29, `reconcile --bar-before`, QB40's fix, reused envelopes, the new order of a pass, slower ticks for many partitions, or erasure in a backup's folder.

Eleven runs of [the model](model.md) on 100,000 fresh trips had 13, 3, 7, 3, 5, 0, 2, 1, 4, 2 and 3 disagreements. All are settled. Of the last ten disagreements, one was the ledger's (RU29). A twelfth run, after that fix, disagreed on seeds 14056958 and 14075267. Those are **not settled**.
The model knows nothing of stated purposes.

No range of the simulator has had a clean run of 100,000 fresh seeds. One takes about 10 core-hours. At 2ff9d371, 35,000 from four ranges were clean.

## Outside checks that do not hold as written

| Check | Why | With the changelog's upgrade step |
| --- | --- | --- |
| Generated trips | A model with nothing to pay makes no call, and is UNMET (TU1). | 5,000 of 5,000 held, with `requires=[]` and refunds that state their key. |
| A roll from 0.6.0, with a restore | An old backup needs `--unsigned`, restored keys are suspended, and a page of a long list has no `totals`. | All three scenarios held. |
| Python and TypeScript workers under node faults | Its steps catch failures, and then cannot finish (KU9). | See below. |
| A hold captured by plain amendments; two shops with one task name; a credit shared by orders | The ledger cannot know. | Copies that state the purpose, the `input` or the account hold. |

The workers' checker has had to learn six rules. It failed two of its last three runs of 240 s, each on two tasks. One of those tasks showed QB27. In the other three the ledger was right.
The mended checker passes the last failed record, and fails doctored copies of it. It has not had a fresh run. Set `BLACKBOX_KEEP`, since two older complaints could not be traced without their record.

Of three runs of the generated trips with one seed, 4,965 held on busy cores, 4,246 while plain token reads were refused (SP2), and then 5,000. Only one of the first 35 failures was read, and it was a lost lease.

## Design that is not as planned

- Totals and budgets read the balances of which entries are the differences. They [do not add entries up](money-as-parts.md).
- STEP_DIED and OVERDUE are raised and withdrawn by events, not computed.
- The MCP proxy does not use stored turns, since MCP shows no turn's bounds.
- A lone booking takes 2.3% more instructions than in 0.6.0.
- Only Go's `Connect` lets a busy node put off its handshake.
- A step that was not reopened may follow its own ended effect past a later step's change. The protocol's page does not say so.

## Seen, and not traced

None of these has an expected failure.

- 300 local nodes of 256 MiB did not all serve within 30 s of `init`, and had 73 MiB live before any load. An [earlier run](more-nodes.md) without that limit started.
- `TestDev` failed once: just after `dev` was ready, the first node heard from neither peer for at least 1.5 s. A stalled disk or unread sockets would both fit. It did not recur in 1,132 starts, some beside heavy use of the cores or the disk.
- Twice, 24 nodes did not start within 90 s on two shared cores.
- Filling a store at 175,000 effects a second gave waits of up to 22 s.
- A standby of 300 partitions on two starved cores had not caught up after a minute.

## Small faults that are known

None of these has an expected failure either.

- A backup that a node signed still passes after that node is revoked, if another node continued it first.
- `uncommitted_totals` lacks a written-off duplicate that 0.6.0 had archived in a very large task.
- `find` shows a refund with its sale's total, and does not find the key of a refund that a webhook recorded.
- A promotion during a catch-up may leave part of one request in a task that gained over 3 MiB. That is reasoned, not seen.

## Goals that are missed or not measured

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [The wait after a rack loss](two-cores.md) | 83 ms in one quiet run, for a goal of 30. The closing runs met a busy host. | Time it again. Collections set the p99, so cut [garbage](garbage.md) for each Raft entry, and keep a leader's resting tasks packed. |
| The batched peak | 51, 68 and 96 thousand a second on an unsteady host, against 0.6.0's 78, 84 and 87. It may have fallen. | Time both again, with the compiler's profile of 9238b813 too. |
| 200,000 live attempts | The one run's generator stalled. | Use eight workers in eight processes. |
| [The SDKs](client-speed.md) | Python does 1,350 steps a second for 2,000, and TypeScript 4,500 for 5,000. | Stop echoing payloads. |
| [Upkeep](history-files.md) | All jobs at once give four to five times the calm p99. 100 million tasks were not run. | Find why the pacer left the jobs 88% of the time. |
| [More nodes](more-nodes.md) | 30 machines had a p99 of 293 ms for a limit of 120. Their floor grew under three times. | Machines with a real network. |
| [300 partitions](partitions.md) | About half the peak of 12, on noisy cores | Raft's cost for each entry. |
| [One card at the peak](accounts.md) | In one short run the p99 was 48 ms against 19 without accounts, and 569 against 34 after a rack loss. | Time c68560da alone, which may have made it worse. |
| Feed and index | Timed in the fleet only on tmpfs, where a node took up to 1,691 MiB | |
| [A standby](standby.md) | The move from 0.6.0 and the move at the peak were separate runs. The first had a wait of 2.08 s. | `bench/standby.sh move` with `OLD` set, on 32 cores. |

## Tests that cover less than they did

- Random seeds no longer catch the planted read that joins an old round of confirmation. A staged scene does.
- Four seeds in five tick calm replicas slowly, which a real shard does only above 32. Half of those should not.
- The pacer's test of a busy spell accepts a share of 0.70. It was written with 0.75, and measured 0.74.
- The test of spending waits out a feed's first second, which the feed no longer claims to cover.
- No test catches a standby whose feed turns on a tick late.
- The heap pacer's test no longer checks that a slowly growing heap is left untouched.
- The benchmark of upkeep gives the backup its own cores, and times erasure on warm nodes.

The release needs a fixture of format 3, the last independent check of the promises, and figures from its own code.
