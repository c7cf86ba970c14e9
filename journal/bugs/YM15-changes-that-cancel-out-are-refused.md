# YM15: changes that cancel out are refused

Status: fixed.

A model tester found it. It came with the fix of XM7, and showed in 3 of 36 trips under load. Ann's room rose by 50 and Bob's fell by 50. A third step's capture made the total the price, and both their calls were STALE for good.

**Cause.** Any part that made the sale fit was taken to have paid for them.

**Fix.** A part of just its own step's change pays for nobody else's.

**Test.** The scenarios in `shared_sales.txt`.
