# YM22: an add pays again after its charge is replaced

Status: fixed.

The exhaustive check found it with trips of three steps, in 352 of 470,596 runs. One step replaced a charge by the total of all rooms. Another then added the price of a room that was in that total, or only the rise of one that was not. The money was wrong, and nothing was listed.

**Cause.** An add was compared only with the sale that stands, and with what had happened since its step began.

**Fix.** On a replacing charge, an add is STALE if the replaced sale had its key, or if the charge has paid for the step's own booking. If the step was only handed that booking, the add is made and listed: refusing it failed turns that had passed. One that pays less than a replacement costs is listed, if the charge paid for neither room. It took six rounds, which left 114, 56, 50, 18, 12 and then none. So it cures the stories that the check has, and others may remain.

**Test.** The last scenario in `shared_sales.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed` with `-every.calls 3`.
