# K80: another proxy process charges beside a refused booking

Status: open in part, as the last paragraph says. Before that: fixed.

A tester (a model) suspected it in 5cb80ac, and a developer (a model) staged it. With a proxy for each call, or for each server, a dearer hotel was refused as "you already have this instead".
Its price was then charged for the room that stood, though the charge had `needs`.

Only the process that gave a refusal remembered it. A call that fails in its attempt now journals its intent as a decision. A call that needs an effect which its own session was not given
reads the task's history. It wants `despite` if a call for that kind and subject has failed, and its slot was not got afterwards.

The first form of the fix also refused a model that had read the refusal, kept its room and paid that price, as the MCP example's test showed. A charge for exactly what stands now goes.

Two ways round it were left, and are closed. A payment with no `needs` now counts as for every booking of its task. A call with bad arguments leaves its note in a step of its own, `failed-calls`.

Cost: one write for each failed call, or three with bad arguments, and a read of the history for such a charge. A call that cannot reach the ledger leaves no note.

Test: `TestAChargeKnowsOfAnotherProxysFailedBooking` in `test/mcp/unread_test.go`.

The same note closes [K81](K81-turn-pays-the-price-of-an-amended-repeat.md)'s leftover in the proxy: the replay of a booking that has since been amended counts as a failed call.

**Still open.** A proxy charges beside a booking that failed. The trigger: The booking's call could not reach the ledger and so left no note, and another proxy pays. It has no failing test yet.
