# The Python SDK after the rules moved to the server

The SDK had its own name folding, overlap, `requires`, `if_differs`, recognition of amended repeats, advice and briefings. They are
gone, and a protected call is now one `Claim`. This page has the choices that were left on the SDK's side. The evidence was a set of
small programs that got wrong money from the released SDK, with the guide's own code. Options were weighed by reading, unless a number is given.

## A charge that is priced from its needs

The guide's `pay` added up `grant.needs` inside the tool, so its claim had no amount. A lost reply left 0 on record, a budget of 100 let
5,000 through, and an idempotent check repeated the call for 0.

| Option | Verdict |
| --- | --- |
| The server adds up the needs | It cannot know fees, tips or currencies, nor build the request. |
| Claim, then price, then write the amount | Needed anyway for old code, as `grant.charged`. Alone, it would cancel the old charge before the new price met the budget. |
| Read the needs with a dry claim, price, and claim with what was priced | Chosen. It costs one more round trip. |

The price function runs on a thread of its own. On the core's thread it could hold up renewals, and one that reads the ledger would deadlock.
On the caller's thread it would run before its model's turn had made the bookings.

If the needs move between the two requests, the call raises `Stale`. The server marks that refusal as one that may pass, but the SDK does not
price again by itself, because it cannot see a framework's approval, and so cannot know that nobody approved the old price.

`grant.charged` is written as it is set. The first design refused any amount over the budget. But the released guide lets a tool set it
after the call, and raising there throws away a receipt. So the SDK says whether the token has been read, and only a call that is still to come can be refused.

An unknown amount raises when it is read. `None` would have been gentler, but some payment libraries take a missing amount to mean all of it.

## When a caller has been told

An attempt's view moves on when a `Stale` leaves the SDK, and each call keeps the view that it started with. Reading the code again showed a hole:
a call that is waiting in its `before` has not started, so a parallel call's refusal would have excused its old approval. It now raises `Stale` too.

## A cancel that covers every part

The released guide's cancel undid only `claim.token`, so cancelling an amended charge undid its refund and nothing else. Calling the function once for each part was
ruled out, since one that refunds `claim.amount` would refund several times. A flag on the provider would break every correct program.
So a cancel counts if it read `claim.amended`, or says that it covers them. Reading is weak evidence, but a function that did not read them cannot have used them.

## Observe-only mode

[observe-only.md](observe-only.md) chose a replay in a shadow task, and accepted that a retry could book again after the switch. It did. And with the guide's tools
a change of hotel left two rooms and two charges, since nothing was cancelled. Calls are now imported into the real task.

Refusing changes needs to know whether a slot is taken. Refusing every tool that can swap would have shut the guide's tools out of the mode, and matching
names in the SDK would have kept the copy of overlap. So such a call waits up to 2 s for a read that the server filters. The same read shows a tool all its needs, where it used
to see only those of its own attempt. The price: those calls depend on the ledger, budgets and finished steps are no longer judged, and a worker that dies in its call leaves no record.

## What stayed

The ordering of a retry's parallel calls stayed. Without it, `asyncio.gather` of two stays, one of them already booked, is refused as drift whenever the new one arrives first.
It now compares names only by case, which can cost a refusal but no wrong effect.

## Checks

On a busy machine, all generated trips held with the new server and SDK, in runs of 400, 2,000 and 5,000. In the last, 53% of the faulty ones ended listed or refused, and none of those with only crashes and lost replies.

The test that kills a worker at every point failed once, in a worker that had not been killed yet. A webhook ended its pending debit just before its finish,
which is now `Stale`, and the test's worker knew no such refusal. It now retries that step, and still fails on a `Stale` that no provider's ending explains.
