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
