# KU6: a dead step lists 32 of its 40 bookings

Status: fixed.

A reviewer (a model) found it in 0.6.0. Settling the 32 did not list the rest.

**Cause.** The bound on what a death costs had no sequel.

**Fix.** 64 are listed at a time, and the step keeps a cursor, so each one that is settled lists the next.

Test: `TestSettlingADeadStepsEffectsListsTheRest`.
