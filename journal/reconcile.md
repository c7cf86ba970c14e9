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
  That was not enough: a statement may [leave holds out](bugs/QC1-reconcile-bars-a-hold-that-needs-no-line.md), and a line may [fit an earlier call](bugs/QC2-reconcile-gives-a-line-to-an-earlier-call.md).
- **A refund's sign.** With both signs in one file, one of them is a reversal, so no refund is recorded.
- **A failure.** One token may have a failed try and a good one, so a failed line ends an effect only by its id.

A bank shows a cancellation as a refund with an id of its own, which the ledger never stores. It is matched by its sale and its amount.

## What was run

In each run, three nodes, the load and the command shared two cores of a busy machine. Each figure is of one run.

**A million lines** against 500,000 tasks took 22.9 s, with 13.9 s of the command's own CPU. It named each of the 1,000 wrong, 1,000 missing and 1,000 extra lines, and no other.

    go test ./test/backup -v -timeout 20m -run EveryPlanted -lines 1000000 -per-task 2

**A loss under load** repeats the trial restore, with calls of up to 2 s and a refund in every third trip. The provider has no check, so every claim in doubt would have needed a person.
The backup's follower is killed, and about a second later so are the nodes. Of 15,440 lines, one `reconcile` confirmed 986 claims in doubt, imported 571 charges and recorded 189 refunds. It also barred 110 claims.
After `release-hold`, the ledger's sum equalled the provider's. Every step was then retried, none acted twice, and nothing was left waiting.

    go test ./test/backup -v -run TwoCommands -agents 1100 -calls 13300

An earlier test, of 351 staged bookings, had passed all along. This one found that [refunds in doubt were left out of the sums](bugs/KY11-reconcile-leaves-found-refunds-uncounted.md).
With only tokens, tasks and intents the books were right too, but the retries of imported calls were refused as DIFFERS. So its statement has the requests.

**Two statements, each saved in about 70 other ways,** gave no silent misreading. Three refusals named the wrong cause: an exponent, `#DIV/0!`, and `250000.0`, whose advice would have made it a hundred times as much.
A total's row with `Total` in the token's column is listed as only on the statement.

## A recorded call keeps its terms

Follow-ups once went as reports, which have no token, span or needs. All lines now go through `Import`, which needs level 6 for a follow-up. It shares the report's matching, so a line and a webhook count once.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which room was a charge for? | The one that stands, if the money fits. Otherwise it is listed, and never cancelled unasked. | Sorting lines by time: providers' clocks cannot be compared. Listing after every change: each swap that was paid would need a person. |
| A refund of a charge that `on_loss` is cancelling | The part goes first, and inherits the cancellation. | Beginning such cancellations at the release, which would have to find them all. |
| A second import with more terms | Refused. | Changing a grant's terms, which accounts and views rely on. |

`TestAReconciledTripEqualsItsTwin` showed two mistakes in the first form of this. An operator's cancellation was not seen as a change of a need, and a cancelled charge with no refunds left its room unpaid and unlisted.

## What is left to a person

Outside a hold, a sale that was both made and cancelled is only listed. So is one that a refund with no key gave wholly back, since that may be a cancellation.
A charge with a markup is listed if its booking changed since the backup, and so may be one whose statement came before its booking's. Each provider takes a command of its own.
