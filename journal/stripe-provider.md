# A packaged Stripe provider

A tester (a model) built a travel service on 0.6.0. It needed 81 lines for the ledger, most of them for Stripe: working out a capture, a top-up or a refund from two totals,
finding each after a crash, undoing them, and webhooks. Returning a `PaymentIntent` parked its claim, and with no worker up nobody ran the checks.
It had to read the recipe's source to learn which errors are declines.

## The shape

| Option | Why not |
| --- | --- |
| Keep a recipe to copy | Each copy must get declines, replays and cancels right. Four bugs were found in ours. |
| A method for each purpose, as `cards.hold(attempt, ...)` | It repeats every option of `perform`, and does not fit `protect` or the adapters' turns. |
| **One `send(grant)`, which does what the grant's purpose says** | Chosen. The tool and the check work the call out from the same claim, so a repeat cannot differ. |

## What Stripe's rules forced

- A capture gives up the rest of its hold, so one without `releases_rest` is refused before the token is read.
- A capture has no object of its own. Its token goes into the PaymentIntent's metadata, which also tells it from a capture by hand.
- A replay shows an object as it first was, so a refund is read afresh before it counts as made.
- A rise in price is a second PaymentIntent, and a refund comes from only one. Splitting a refund would need two calls under one claim, so one that fits neither is refused.
- Events come twice and out of order, so a webhook only names an object, which is read again.

**Wrong guesses.** A failed refund of a cancellation was first reported every time that its event came, which revived a sale that a second try had refunded.
And the release of a whole hold, found by a check, was taken for a call that had failed, since nothing stands after it.

## The travel service

`examples/travel` is that service again, with 30 lines for the ledger. Its crash run keeps the first one's rates: 8% of replies to writes lost, and a process killed or frozen every 2 to 4 s.

| | Trips | Jobs | Killed, frozen | Wrong | Lines |
| --- | --: | --: | --- | --: | --: |
| On 0.6.0, three runs | 150 each | 279 to 302 | 18 to 28, 6 to 8 | 0 | 81 |
| On stated money | 150 | 288 | 13, 5 | 0 | 30 |

The new run is shorter, so it had fewer faults. It also checks that the ledger's entries match Stripe's books.

The count is lower for a second reason: a trip has one room, so its intent has no span, and a change of dates is a swap.
Three of the 30 lines work out a change of price from the entries, leaving out the request's own, since a retry must ask for the same amount under its key. An `add` that stated the new total would remove them.
