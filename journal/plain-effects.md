# Effects that are not sales

## The problem

Of 14 public reports of duplicated or lost effects that were tried on 0.8.0, one was about money. A support agent, built as a new user would, met four walls:

| It wanted | On 0.8.0 |
| --- | --- |
| To go on after a mail timed out | The whole order froze until a person came. A fake check that answered EXISTS freed it, and the history then said that the provider had answered. One that answered BARRED sent three mails for three timeouts, unlisted. |
| To finish a mass mail after one holder had left | DRIFT for ever, with five of ten mails sent |
| A mail after a refund | `needs` passed on the charge alone, and made the mail unfounded once the sale changed. |
| To refund an order from the web shop | An operator's key, for the import |

The earlier research ran each of these. [The manual](../docs/plain-effects.md) has the result. None of this changes a rule for money: `isPlain` guards both orders.

## Unknown outcomes

| Option | Why not |
| --- | --- |
| Send again | Two effects may stand in one slot, against promise 2. |
| A doubt holds only its slot | It needs a second kind of gate, and a text may follow a mail that did arrive. The step still cannot finish. |
| A worker answers "assumed" to the chore | A provider with no check would need a process that does nothing, and each caller would wait a chore's round trip. |
| **The ledger assumes, in the write that puts the claim in doubt** | Chosen. The claim moves IN_DOUBT, FOUND, COMMITTED, so the checked core has no new move. |

The directory signs the order with the name of the key that set it, so a caller cannot say whose it was. Both orders count as weakenings, so an old worker's `SetProvider` cannot give them.

With no order, the caller used to wait out its patience of 90 s. A worker's `no_check` is now kept on the claim, and ends every wait for it.

## Effects that a retry leaves out

| Option | Result |
| --- | --- |
| No effect at a `nothing_to_undo` provider is owed (the prototype) | Ten mails of ten. But a respelled name gets two mails, unlisted, and at providers that never chose this. |
| Account for them at `Begin` | The ledger then cannot tell which were left out, so it can list none. |
| **They stay owed, but hold nothing up; `Finish` lists those left out** | Chosen. It lists only if the step's effects of that kind come from more than one attempt. |

The price: an honest change of the list is listed too, since it makes the same calls as a respelled name.

## Order

The research proposed no server rule: an SDK would send a dry claim with needs, and then the claim. That costs a round trip and three copies, the earlier effect may go in between, and turns would not know the order.
`after` is instead a field that is judged with the claim and never stored. A need may name a follow-up by its key.

## A sale from outside

A refund brings its sale, and the ledger runs today's import first. A new action for keys was considered. A key with `claim` can already record any charge, and one with `amend` can refund it, so the two together allow nothing new.
A sale that has gone is never imported again, or it could be refunded twice.

## Checks

| Check | What it has |
| --- | --- |
| [The exhaustive check](exhaustive-check.md) | The menu `plain`, and two more styles of loop. None of the menu's 234,756 runs at three calls is wrong. At four, a provider that relents showed [RW7](bugs/RW7-a-late-replacement-leaves-its-fallback-mail.md). |
| The simulator | *Complaints,* from seed 51,000,000,000, with their own audit of the providers' books. 1,500 seeds were clean. The first 600 had 5,721 tasks and 4,408 assumed mails, of which 2,492 never came. |
| Wayfarer | A provider may have the order to assume. The audit excuses a lost call only if its record says "assumed". |
| Planted bugs | Three, in `test/planted/plain.go` |

## Wrong guesses

- **`after` was at first part of what a call asks for.** A retry that named the same refund by another token then differed from its own mail.
- **An assumed claim was at first left FOUND,** for its step to adopt. That shut the gate on the task's other steps.
- **A restore's doubts were left to a worker's `no_check`.** The simulator's 22nd seed had no worker, and its task never ended. The task's next attempt now assumes them.
- **The SDKs dropped a fenced attempt's decline,** since the ledger used to ignore it. It is the only word that an assumed call was not made.

## What is left

- Wayfarer's stubs use no `if_left_out`, `after` or `outside_sale`.
- An outside sale's id is not compared between tasks.
- At most 64 effects that one step left out are listed.
