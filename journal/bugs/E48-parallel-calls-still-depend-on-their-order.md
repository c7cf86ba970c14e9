# E48: a booking beside a cancel depends on their order

Status: open.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md). A retry's booking that differs is refused if it starts just before the cancel of its slot, and made if just after.

Both have the first rank, and so neither waits. No fix was tried: every repeated call of a retry would have to wait 50 ms for a cancel.

The tester's other case is mended. The guard of a repeated charge shared that first rank with its own calls, so a deposit overtook a booking that was then refused. Such a call now has a rank just below.
Its tests are `norDoesOneInTheGuardOfARepeatedCharge` and its twins in Python and TypeScript.

Test: `test/known/run.py E48`.
