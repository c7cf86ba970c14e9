# XM3: a retry pays the price of a room that it did not get

Status: fixed.

A model tester found it. A retry asked for a room of 900, was handed the one of 450 by `keep_or_swap`, and charged 900.

**Cause.** Keeping the room accounted for it, so nothing was owed and any amount passed.

**Fix.** From level 8 the call book keeps the amount that was asked for. A fixed payment of that amount is DRIFT. Any other that is not the price is granted and listed, unless the two rooms cost the same. Below level 8 the 900 is only listed.

**Test.** The scenarios in `kept_prices.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
