# Loops

A job pays four sellers, and the bank declines the second. In 0.8.0 its retry never paid that seller. Either the step stalled for ever, or it finished with nothing listed. There were two causes.

- **The drift guard** refuses a new claim until the retry has accounted for every inherited effect of its kind. Item 2 always comes before items 3 and 4.
- **`Finish` forgave the failure** once the caller kept an effect that had been in the way. TypeScript reported every repeat as kept, and Python did so under `keep`. So item 3 excused item 2.

In [the exhaustive check](exhaustive-check.md), 5,752 of 40,590 loops of three items finished without one. Now none does.

## Letting item 2 go first

| Option | Result |
| --- | --- |
| Guess: a claim may go first if an earlier attempt was granted that very slot in vain, beside effects of other subjects | It paid all four sellers. But a step that was declined seat 12A and took 14C got both seats, where 0.8.0 refuses. A new item in the list still stalled. |
| Never owe an effect that has nothing to undo | A mailing went on after a holder had left, but a respelled recipient got two mails, unlisted. It does nothing for payouts. |
| The caller sets `in_loop` | Chosen. The fallback stays DRIFT, and that refusal names the option. |

A stated call is held up only by owed effects of its own subject, so a retry that wants June for May is still refused. It finds those in the index of slots. To filter the owed effects instead would read 2,700 claims for each declined item of a loop of 3,000.
An import with no step still holds a loop up, since no `Finish` would ask for it.

The price is that a loop whose retry respells a subject makes that item twice. Its `Finish` is then DRIFT, and the step is listed.
I first listed only the attempt that had gone past owed effects. The check showed that the next retry, which only repeats, took the step off the list again. So a `Finish` that is DRIFT counts too.

## A respelled item under a model

An adapter keeps, at its end, all that its model was briefed on. So a model that paid "René Roy" for "Rene Roy" finished, with nothing listed ([XM9](bugs/XM9-a-models-loop-pays-a-respelled-payee-twice.md)).

| Option | Result |
| --- | --- |
| Have the adapter keep nothing that a loop went past | The `Finish` is DRIFT. But the next retry's model is briefed on both, asks for nothing and finishes. Not built. |
| Refuse a model's new item until it has kept the old ones | That is `in_loop` switched off for models, and one with no `keep_effect` could never go on. Not built. |
| At a keep, search the history for a later grant of that kind | Built in 99eb3dce, and taken back. A grant does not say that it was a loop's, so steps with no loop were listed. Each keep also read up to 1 MiB. |
| List only after a claim with `by_model` | The simulator would need no change. But a graph's plain node may loop over names that a model wrote, and its adapter keeps as blindly. Not built. |
| **A note at the grant marks what was owed, and a keep lists what is marked** | Chosen. A retry that asks for every item lists nothing. It costs a note for each new item that passes owed ones, and one bit for each of a step's claims. |

A model tester broke the first form of that in two ways.

- **A repeat cleared an effect's mark.** So attempts that asked for "Rene", "René" and "Rene" again paid twice, unlisted. The new item is now marked too, and the marks go only once one attempt has accounted for all of them.
- **A retry that paid only its declined item had the other 29 listed.** The first attempt had asked for all 30, so it had told them apart. Such a grant now passes nothing of that attempt's.
  The tester then showed the price: an attempt that is declined one spelling and pays another makes the same requests, so its retry can pay twice, unlisted. That is `in_loop` on a fallback.

The price is that a model which rightly skips what its briefing shows as done has those items listed. It makes the same requests as one that respells them.

## Losing no item

An effect makes no other slot good if one of the attempt's calls asked for that effect's own slot. That holds whether or not the loop is stated.

The first trial kept an exception for one subject: a retry that is refused June and then asks for May has gone back to its first choice. But a loop over one person's dates with a new date in it makes the same requests, and lost that date.
A first attempt that fails June and books May is UNMET too. So the exception now holds only for an attempt with turns, whose model has read the refusal. Other callers keep May by adopting it.

## 3,000 items

A loop of 3,000 items with 300 declines failed its first `Finish` as invalid. A `Finish` took 2,000 outcomes, because each failure was compared with each later success.
The SDKs shorten a long list, but Python's kept every success of a failure's kind, and no shortening helps a reworded loop, which has two outcomes for each item.

The ledger now indexes the successes by subject and token, and takes 50,000 outcomes. It gives up after two million comparisons, which only calls that share a subject can reach.

Tests: `every_loop_test.go`, `long_steps_test.go` and `testdata/scenarios/loops.txt`, in `internal/server/ledger`.
