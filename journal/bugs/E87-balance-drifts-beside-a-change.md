# E87: a balance is refused beside a change and a repeated deposit

Status: open.

It is what undoing part of the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md) leaves, as its author (a model) saw with the script of [E61](E61-charge-overtakes-the-change-of-its-room.md). In Go and TypeScript, a retry starts a room's replacement, a balance, and 20 ms later its repeated deposit. The balance is often Drift. Nothing is charged.

**Probable cause.** The deposit is ranked by a dry claim, which the room's cancellation has refused, so it no longer goes first. No fix was tried.

Test: `test/known/run.py E87`.
