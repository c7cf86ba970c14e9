# What is left to do for 0.7.0

The README lists the open bugs. This is the work that is known to be unfinished or unchecked. All testers and checkers were models.

## Not yet tested by anyone but their authors

Stated money, lineages and deadlines, stored turns, the rule on owed bookings, `salvage`, and both Stripe providers.
The latest changes are the riskiest: taking back a cancellation's chore (OR12), and OR14 to OR19.

## Outside checks that do not hold as written

| Check | Why | With the changelog's upgrade step |
| --- | --- | --- |
| Generated trips | A model with nothing to pay makes no call, and is UNMET (TU1). | 5,000 of 5,000 held, with `requires=[]` and refunds that state their key. |
| A roll from 0.6.0, with a restore | Restored keys are suspended, and a page of a long list has no `totals`. | All three scenarios held. |
| Python and TypeScript workers under node faults | Its steps catch failures, and then cannot finish (KU9). | 73 complaints were left in one run of 90 s: see below. |
| A cancellation of 11 parts with receipts of 200 KB | It wants every receipt in the chore. The chore marks those that it leaves out, and the SDKs deal with that. | There is none. |
| A hold captured by plain amendments; two shops with one task name | The ledger cannot know. | Copies that state the purpose, or the `input`, hold. |

Of the 73 complaints, 65 were payments with no `needs` that were listed as UNFOUNDED. That is KU8's new listing, which the checker does not know,
and each of those tasks had an earlier effect that changed afterwards. Three closed tasks waited for a person, and five effects were listed as STEP_DIED.
The four of those five that were read followed a release after UNDONE, as N104 now demands. The checker must learn both rules.

Without the upgrade step, that checker also reports acknowledged Begins as lost, and effects that stand after a close that cancels. Three runs had 30 and 2 of them. None was a loss.
All 30 Begins were acknowledged after the checker had begun to read their task, and a second read showed all 30. Both effects were in doubt at a provider whose check cannot search, and were listed for a person.

## Checks that are looser than they could be

- The promises' checker takes any amendment with no acknowledged Commit for one that a cancel may adopt. The simulator also asks that nobody had seen it committed.
- The tours' audit excuses CANCEL_REFUSED after a keeping close for any replacement that was asked for, even a refused one.
- CI runs no SDK from before 0.6.0.
- CI's sweep of 20,000 seeds has no bills, deadlines or stored turns. Those begin at seed 20,000, and only the simulator's own tests run them.
- `TestHoldsCapturesAndRefunds` failed once on a starved host, with a clean audit, because one kind of event was never drawn. The cause was not traced.

## Design that is not as planned

- Totals and budgets are kept by the fold, and tests hold them equal to the entries. They are not yet read from the entries.
- STEP_DIED and OVERDUE are raised and withdrawn by events, not computed.
- The MCP proxy does not use stored turns, since MCP shows no turn's bounds.
- An agent's key can have a task closed and cancelled through a deadline, though `CloseTask` wants an operator for that.

## Not measured

Nothing has been timed since 0.6.0, so what the new rules cost is unknown. The README's figures are those of 0.6.0.
