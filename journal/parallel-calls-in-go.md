# A retry's parallel calls, without a window

A retry inherits a room of 300, and asks at once for a room of 900 and a charge of 900. Up to 0.6.0 only the SDK kept the charge behind the room's refusal.
It ranked each call by a dry claim, in seven ranks, and slept 50 ms so that parallel calls could show up. A booking that started 51 ms late lost the race.
The ledger now refuses a payment while its booking is owed ([owed-bookings.md](owed-bookings.md)), so the window could go.

| Option | Result |
| --- | --- |
| Keep the ranks and the window | 313 lines, one more request and 50 ms for each new claim of a retry. |
| Delete all ordering but "wait for a change of what you need", and ask again after a DRIFT | Built first. Two conformance scenarios and three of the SDK's tests failed. A charge of the kind `deposit` with no needs passed a hotel that was still in its guard, since the ledger cannot tell that it takes money. |
| Also wait for started calls that bear more directly on what is owed: its slot, then its kind | Chosen. It needs no timer and no request, and every test passes unchanged. |

My first form of the third deadlocked in round 1 of `TestSomeCallCanAlwaysGo`: a change waited for a call of higher bearing, which waited for a third that needed the change.
A change now takes the bearing of whatever waits for it.

What is lost: a charge that states no purpose, has no needs and is not of the kind `payment` can pass a booking that has not started yet. Before, it had to start 50 ms ahead for that.

## The proxy

A failed call held its answer for 100 ms, so that the rest of its turn could arrive. It now waits only until the messages that came with it have been parsed.
A call that comes later meets the session's record of the failure, as the calls of a host that sends them one by one always did.
