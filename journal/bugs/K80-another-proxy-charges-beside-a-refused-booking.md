# K80: another proxy process charges beside a refused booking

Status: fixed.

A tester (a model) suspected it in 5cb80ac, and a developer (a model) staged it. With a proxy for each call, or for each server, a dearer hotel was refused as "you already have this instead".
Its price was then charged for the room that stood, though the charge had `needs`.

Only the process that gave a refusal remembered it. A call that fails in its attempt now journals its intent as a decision. A call that needs an effect which its own session was not given
reads the task's history. It wants `despite` if a call for that kind and subject has failed, and its slot was not got afterwards.

The first form of the fix also refused a model that had read the refusal, kept its room and paid that price, as the MCP example's test showed. A charge for exactly what stands now goes.

Two ways round it were left, and are closed. A payment with no `needs` now counts as for every booking of its task. A call with bad arguments leaves its note in a step of its own, `failed-calls`.

Cost: one write for each failed call, or three with bad arguments, and a read of the history for such a charge.

Test: `TestAChargeKnowsOfAnotherProxysFailedBooking` in `test/mcp/unread_test.go`.

The same note closes [K81](K81-turn-pays-the-price-of-an-amended-repeat.md)'s leftover in the proxy: the replay of a booking that has since been amended counts as a failed call.

**A call that cannot reach the ledger** leaves its kind in the user's cache folder. The task's next call, in any proxy of that machine, journals it first.

Test: `TestAChargeKnowsOfABookingThatCouldNotReachTheLedger`.

**Across machines.** Take a room of 300 and a charge of 900. In one run that is the room and its fees. In the other, a proxy on another machine was cut off as it tried to book a room of 900.
The paying proxy and the ledger see the same in both.

So a payment for bookings that another process made goes at once only if it is their exact total. The model confirms any other amount with `despite`.
A model may confirm blindly. If the payment has no `needs` and nothing stands, an unheard failure is still missed: that run is the same as a task that only pays.

Test: `TestTheProxyAssumesNothingThatTheFileDoesNotState`, "a booking failed where no ledger heard of it".
