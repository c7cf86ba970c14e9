# E48: some parallel calls still depend on their order

Status: open.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md). If a retry repeats a charge whose guard makes a new call, that call can overtake a booking that is then refused.
And a booking that differs is refused if it starts just before the cancel of its slot.

**Cause.** A repeat has the first rank, and its guard's calls share that. So do a cancel and a claim that meets an effect.

There was no time to try a fix. One is to have a guard's call wait for the others of that rank that are not in a guard.

Test: `test/known/run.py E48`.
