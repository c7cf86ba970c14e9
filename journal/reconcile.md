# Reconciling with a statement

## The problem

Nothing compared the ledger with a bank. A trial of the product, by a model acting as a new user, had to write its own comparison. A trial restore at 964 effects a second left
986 claims in doubt. Checks decided 635, and a person had to settle the other 351 one at a time. `import` refused 575 rows whose claims were open, though those rows held the answers.

## Where the ledger's side comes from

| Option | Why not |
| --- | --- |
| `FindClaim` for each line | A bank's lines have its own ids, and often no token. Nor can it find a call that has no line. |
| The feed's replay | It has no receipts, so that erasure need not cover it. The feed must also be on. |
| A backup's pages, folded in the command | That takes the key of the whole cluster, and sends every payload. |
| An index by provider and time | Every write would pay for a monthly job. |
| A paced walk of the stored tasks, which returns only what a statement shows | Chosen, as `Review/ListCalls`. |

The walk's cost follows the store, not the statement. A day's statement against a year's tasks would need the index.
The first page notes the log's position, and no page is read until the store has come so far. So a call that was just made is not taken for missing, and a new leader can go on from the cursor.

## What it does not guess

- **The unit.** `300` may be cents or euros, so decimals are stated. `1.200` with two decimals is refused, since it may be 1,200.
- **A receipt.** A retry is handed it, and may expect an object. The id is stored in the form of the provider's other receipts, and only if they all have one form.
- **A step's refund.** After a restore, a refund with an unknown token was made by a step, under that step's key. Keyed by the bank's id, the retry would send it again. So it is recorded only with its key.
- **A refund under another id.** If the sale has an equal refund with no line, the two are ambiguous.
- **A missing line.** After a trial restore, 402 claims that were never sent had to be barred one by one. `--bar-before` has the operator state that their workers had gone before the export.
- **A refund's sign.** With both signs in one file, one of them is a reversal, so no refund is recorded.
- **A failure.** One token may have a failed try and a good one, so a failed line ends an effect only by its id.

A bank shows a cancellation as a refund with an id of its own, which the ledger never stores. It is matched by its sale and its amount.
