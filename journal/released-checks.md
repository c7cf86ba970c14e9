# Checking against the second release

## Which load for the roll

The outside check predicts every answer, and answers change in the middle of a roll, so neither its old model nor its new one fits. This release's `wayfarer` may need level 2
from its first request. The second release's own `wayfarer` is what an upgrade really meets, and its audit goes by the providers' books. So that is the load, with whole trips, crashes and pauses.

Its first run failed. Money was right, but 3 of 4,527 trips had a step that never finished, and the same workload on the second release's nodes was clean. My first guess was STALE, of which a
second run had three. But those steps were retried. The three that hung were refused as UNDONE in the middle of an attempt, since a booking step had been reopened after they began.
The old program takes any UNDONE for "finished long ago, do not retry", which is what the old manual said. So it dropped a step that had never finished.

That refusal is meant. Taking failed pending bookings out of the workload would have made the run pass, and hidden a break that users will meet. The workload and the audit stay, and a
patch of a few lines has the old agents take the upgrade step: reopen an undone step that has no result, and retry a stale one.

## The old scenarios

The first release's all passed. Four of the second's failed, in all three SDKs. One was a fault: in observe-only mode an old SDK reports a declined call as ended, and all later
calls of that attempt were STALE. Another, paying again after one's own payment has failed, was refused with no way for an old SDK to go on. The rules were changed for both. The others
are in `.ci/released-skips`, with their reasons.

## The outside check

Its model gained the order of steps, the one successor, and the two loose ends that its agents can cause. It was written from the protocol and from a reading of the rules' code, so
it shares no code with the ledger but is not an independent reading. Its agents had taken UNDONE for the end of a step too, and left FOUND claims that nobody would adopt.
