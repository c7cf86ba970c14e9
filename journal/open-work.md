# What is left to do for 0.7.0

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## Least tested

An independent tester has tried stated money, turns, `salvage` and Stripe for TypeScript, and what it found is fixed (QA1 to QA14).
One of those fixes brought a new bug, so the latest are the riskiest: RU10 to RU16.

Seven runs of [the model](model.md) on 100,000 fresh trips had 13, 3, 7, 3, 5, 0 and 2 disagreements. It knows nothing of stated purposes.
All are settled, but seed 3433 is not (RU21). Expect a few more in each further run.

## Outside checks that do not hold as written

| Check | Why | With the changelog's upgrade step |
| --- | --- | --- |
| Generated trips | A model with nothing to pay makes no call, and is UNMET (TU1). | 5,000 of 5,000 held, with `requires=[]` and refunds that state their key. |
| A roll from 0.6.0, with a restore | An old backup needs `--unsigned`, restored keys are suspended, and a page of a long list has no `totals`. | All three scenarios held. |
| Python and TypeScript workers under node faults | Its steps catch failures, and then cannot finish (KU9). | Two runs of 90 s held with a mended checker, and one of 240 s did not: see below. |
| A hold captured by plain amendments; two shops with one task name; a credit shared by orders | The ledger cannot know. | Copies that state the purpose, the `input` or the account hold. |

That checker did not know two rules: a payment with no `needs` is listed when an earlier booking goes (KU8), and a release after UNDONE lists its step (N104).
It also called a Begin lost that was acknowledged after it had read the task. The copy that holds knows all three, and catches three more doctored records.
Its run of 240 s at 1f3327a6 complained of two tasks. They are **not traced**: the record was not kept, and a second run had no complaint. Set `BLACKBOX_KEEP`.

- A booking was listed as LOST though its step had made a successor. The checker lacks two rules that give this, such as a successor that replaces another room.
- A keeping close cut a replacement in half, which was listed. The checker allows that limit of the README only within 0.5 s, which a frozen worker exceeds.

## Needless refusals that are left

These are RU17 to RU20 in the README. None moves wrong money.

A retry books again what its step has booked and then cancelled. So it must cancel by the token that it gets, and not by one that it stored in a decision.

## Design that is not as planned

- Totals and budgets read the balances of which entries are the differences. They [do not add entries up](money-as-parts.md).
- STEP_DIED and OVERDUE are raised and withdrawn by events, not computed.
- The MCP proxy does not use stored turns, since MCP shows no turn's bounds.
- An `add` that names only its new night frees the nights before it. The manual says so, but a refusal or a listing would be safer.
- QA12 and half of QA6 end in a listing. The amount that is charged is still wrong.
- A sum whose period begins in a feed's first second can miss an entry (KY1). A tombstone passes 64 bytes if the closing key's name is long.

Nobody but their authors has tried sites, mass reconnects, search, spending, revoked certificates, the feed's webhooks or Go's steps of one call.

## Seen, and not traced

- A node with 20 million tasks took 25 s to be whole after one kill. With 2 million it took under 3 s.
- A lone caller was 6 to 21% slower than at ef811b7, in four noisy pairs of runs.
- One failover under the fleet took 304 ms.
- In one record of ef811b7, a check repeated a call 7.4 s after a close that cancels. Its chore may have gone to a paused worker before the close.

## Goals that are missed or not measured

| Subject | Where it stands | What to try first |
| --- | --- | --- |
| [The wait after a rack loss](short-passes.md) | 111 ms for a goal of 30. A survivor uses 1.5 of its 2 cores. | Profile forwards and renewals under Wayfarer itself. Cut garbage at its source, and shorten the collector's mark. |
| The batched peak; 200,000 live attempts | Not started | |
| [Upkeep](history-files.md) at 20 million tasks | One run: a backup made 75 MB/s but doubled the p99, and a rebuild 91 MB/s for 150. Erasure had not ended at the run's limit. | Time erasure, incrementals and all jobs together. Then the run of 30 minutes, and 100 million tasks. |
| [More nodes](more-nodes.md) | No run of 3 or 12 nodes was within 50 ms on one disk. At 300 nodes the generator fell behind. | Separate machines. |
| [One card at the peak](accounts.md) | The p99 is 2.5 times that without accounts, and 4 times after a rack loss. | Messages to accounts that are rejected as late. |
| Feed and search | The fleet's p99 with both on is not measured. Search was timed at 13 million tasks, and not in a browser. | |
| 100,000 fresh seeds | One sweep found LD1. Another, stopped early, found RU16 and AC1. None has run on the mended code. | |

## Tests that cover less than they did

- The model never drops a cancellation.
- The heap pacer's test no longer checks that a slowly growing heap is left untouched.
- The erasure benchmark leaves out the compactions of tombstones.

A namespace's retention is in the simulator's scenes, but not in its random seeds or in Wayfarer's audit. The release needs a fixture of format 3.
