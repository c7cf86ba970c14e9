# KU2: a retry pays before its booking is refused

Status: fixed.

A reviewer (a model) found it in 0.6.0. A retry inherited a room of 300, paid 900 with `needs`, and was then refused its room of 900. Nothing was listed.

**Cause.** An effect met a need although the attempt had yet to say whether it wanted that effect.

**Fix.** The charge is DRIFT until the room is repeated, kept or changed. See [owed-bookings.md](../owed-bookings.md).

Test: `owed.txt` among the ledger's scenarios.
