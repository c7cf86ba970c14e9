# K48: a charge overtakes the change of a room that has needs

Status: fixed.

A tester (a model) found it in Go and TypeScript; Python had it too, and 0.4.0 did not. A retry replaced a room that needs its flight, and 20 ms later repeated its cancel-on-loss charge.
The charge was handed over and then refunded, and the step finished unpaid. A new charge paid for the old room.

**Cause.** Since the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), a change that has needs waits 50 ms, in case it is a charge. A repeat does not wait, and nor does any call once nothing is owed.

**Fix.** That of [E84](E84-charge-overtakes-a-guarded-change.md).

Test: "a repeated charge does not overtake the change of its room, though that has needs" in `behind_a_change.txt`.
