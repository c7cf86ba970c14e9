# YM22: an add pays again after its charge is replaced

Status: fixed.

The exhaustive check found it with trips of three steps, in 352 of 470,596 runs. One step replaced a charge by the total of all rooms. Another then added the price of a room that was in that total, or only the rise of one that was not. The money was wrong, and nothing was listed.

**Cause.** An add was compared only with the sale that stands, and with what had happened since its step began.

**Fix.** An add is STALE if the replaced sale had its key, or if the charge has paid for the step's own booking. If the step was only handed that booking, the add is made and listed: refusing it failed turns that had passed.
The first fix took six rounds of special cases, which left 114, 56, 50, 18, 12 and then no wrong runs. [One rule](../who-has-paid.md) has since taken their place.

**Test.** The last scenario in `shared_sales.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed` with `-every.calls 3`.
