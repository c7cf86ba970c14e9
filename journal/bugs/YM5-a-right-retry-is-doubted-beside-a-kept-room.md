# YM5: a right retry is listed beside a kept room

Status: fixed.

A model tester found it. It came with the fix of XM3. After a kept room, a tip or an exact difference was listed or refused.

**Cause.** Every later fixed amount was doubted.

**Fix.** Only the payment for that room is. A difference is left to the rule for changed bookings.

**Test.** The scenarios in `shared_sales.txt`.
