# XM7: a difference is added to a charge that has it

Status: fixed.

A model tester found it. A step moved Ann from 300 to 450 and died. Another charged the total anew. The first one's retry added its 150.

**Cause.** A follow-up took whatever sale was in its slot.

**Fix.** The ledger works out by how much the step has changed the price, as far as others have paid since. An `add` of just that is STALE until its caller has seen the sale, and any other is listed. Refusing only once was rejected: the job's next delivery would pay.

**Test.** The scenarios in `needs_of_parts.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
