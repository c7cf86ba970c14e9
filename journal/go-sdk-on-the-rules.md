# The Go SDK, once the rules moved to the server

The SDK had its own name folding, overlap, `requires`, `if_differs` loop, search for repeats, advice and briefing. Its folding
missed `´` and the backtick, so a retry refunded `O´Brien` twice. All of that is deleted. Outside its tests the SDK went from
7,512 lines to about 7,200. It is no smaller because turns, the record of failed calls, pricing and a new clock came in.

## Ordering parallel calls without comparing intents

A retry's parallel calls must reach the ledger in an order: first those about an inherited effect, and the charge last. The SDK
ranked them by folding and comparing intents. I thought of comparing them without folding, since only the order is at stake.
But a respelled subject would then put the charge first, which is the fault that the order is there for. So each call asks, with a
dry claim that is not strict. That costs one more request for each call, and only while the attempt owes an inherited effect.

## Suspension

Go's monotonic clock stops in a suspension. Linux has a clock that does not, but it needs a file for each system, and no test can
move it. The wall clock jumps on waking on every system, and tests can already replace it. So each forward jump of the wall clock
is added to the age of leases. Keeping only the greatest lead of the wall clock would be simpler, but then a clock that was once
set back would hide a later suspension. The test has that case. No real machine was suspended.

## Cancelling an amended effect

Python can see whether a cancel function read `amended`. Go cannot, since that is a plain field. There were three options.

| option | a function that undoes only the last part |
| --- | --- |
| Say nothing, and let the ledger list the cancel as unproven | Runs, and the step is told "cancelled". |
| A flag on each finding | Runs, and the ledger then says KEPT of an effect that is half undone. |
| A flag on the provider | Does not run. The ledger says KEPT, which is true. |

I chose the last. A program that did undo the whole chain must now set the flag.

## What the tests caught

- I removed the adoption that followed a refused replacement, thinking that the claim's new `seq` covered it. It does not: a late
  copy of the refused claim still cancelled the room. The adoption is back. With `if_differs` a dry claim first finds the token.
- My first scenario for rule 1 had a later step book a room and cancel it, and expected an earlier step to be refused. A step's
  changes to its own effects are exempt, so the scenario was wrong.
- Under wayfarer, one step of about 3,000 effects never ended. A claim over its budget waited for every reserved amount, also
  for a sibling's claim in doubt at an opaque provider. The server now waits only for calls in flight.

## wayfarer

Its stubs took UNDONE to mean that the step had finished. That no longer holds, and the audit would have been told "done" of a step
that nobody finished. Each step now has a result of one byte, which tells the two apart, and an unfinished one is reopened.
The audit's excuses for wrong money are still only a duplicate, an unfounded charge and a disputed effect, not the new loose ends.

## Observe-only mode

A call used to be replayed at its start, in a task of its own. It is now imported into the real task when it ends. At its start
there is no receipt, and a protected retry would be handed a booking that may not exist. The price is that a worker which dies in
its call leaves no record. A call that fails unclearly is imported with an unknown amount, so that a person sees it.
