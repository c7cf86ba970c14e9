# XM2: any follow-up with needs ends the listing of its sale

Status: fixed.

A model tester found it. A paid room of 300 became one of 450. A goodwill refund of 10 that named the room took the charge off the list. So did an `add` of 0, or of 600.

**Cause.** Naming needs counted as paying for them.

**Fix.** The listing ends only if the total is the price, or has moved as far as the price has. [The design](../needs-of-a-sale.md) has the options.

**Test.** The scenarios in `needs_of_parts.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
