# J3: A step cancels a charge and dies, and its retry finishes unpaid

Status: fixed.

The project's own journal admitted this, and a model that read it listed it. A step swaps a paid room, is refused as UNFOUNDED, cancels the charge, and dies
before its new one. The retry repeated the swap and finished. The room stood unpaid, and nothing was listed.

**Cause.** A step's cancel counted at once as its wish to do without the charge. Only a replacement said that more was to come.

**Fix.** A charge that a step cancels is UNPAID until the attempt that asked for that finishes, or another charge takes its place. Refusing the retry's Finish was the other
way, and would have stopped programs that are right today.

**Cost.** Such a charge is listed between the cancel and the Finish, and stays so if the step is released and never retried. A charge that is cancelled when none of its
bookings stands is not listed: a booking that comes later is unpaid as any new one is, which `requires` guards.

Test: `testdata/scenarios/wanted.txt`, and test/model.
