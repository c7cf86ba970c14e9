# E87: a balance is refused beside a change and a repeated deposit

Status: fixed.

It is what undoing part of the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md) leaves, as its author (a model) saw with the script of [E61](E61-charge-overtakes-the-change-of-its-room.md). In Go and TypeScript, a retry starts a room's replacement, a balance, and 20 ms later its repeated deposit. The balance is often Drift. Nothing is charged.

Go's 0.4.0 has it too, in three runs of three, so the undoing only brought it back.

**Cause.** The deposit is ranked by a dry claim, which the room's cancellation has refused, so it no longer went first.

**Fix.** If the dry claim is refused, and an owed effect has exactly the call's intent, the call ranks as one that meets it. Python always ranked by that.

Test: "a repeated deposit goes before the balance, though a room is being cancelled" in `at_odds.txt`.
