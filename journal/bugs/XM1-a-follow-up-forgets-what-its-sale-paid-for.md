# XM1: a follow-up forgets what its sale paid for

Status: fixed.

A model tester found it. One hold paid for Ann's room and then for Bob's. Ann cancelled, and 500 stayed paid for 200, with nothing listed.

**Cause.** A follow-up that named needs took them in place of its sale's.

**Fix.** They join the sale's needs. A charge with no needs stays presumed for its bookings after such a follow-up, and so does an `add` with none for the flight that its own step booked. [The design](../needs-of-a-sale.md) has the options.

**Test.** The scenarios in `needs_of_parts.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
