# RW6: the simulator's judge counts a refund against itself

Status: fixed.

Seed 7754 failed its audit of needs. A charge of 58 lost a room of 39 for one of 23, beside another of 21. The same step refunded 14, which left 44 paid for 44, and the charge was not listed. That is what [the manual](../../docs/loose-ends.md#unfounded) says.

**Cause.** The judge asks whether an amendment comes to the price less earlier refunds. It took those from the grant, which also counts the refund itself, and so expected 30.

**Fix.** The judge also accepts a refund that comes to the price less the refunds before it. The rules are unchanged.

Seed 19000000047 showed another gap, once the schedules had moved. The judge of retention expected a task to shrink although a payment with a span stood. No unit is stated for that kind, so the ledger rightly keeps it.
The judge knew that only of flights. It now holds every kind but lodging to it, and so also fails if such a task is erased.
