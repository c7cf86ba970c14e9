# XM8: a planner cannot cancel its sub-agents' rooms, and they are not listed

Status: fixed.

A model tester found it. A planner was declined the card, and its cancels were UNDONE. Three rooms stood unpaid.

**Cause.** A stopped step listed only its own claims.

**Fix.** It also lists the bookings that others made since it began and that only its failed payment needed, and one that it was refused leave to cancel after a failure. Listing every refused cancel was tried first, and listed the winners of ordinary races.

**Test.** The scenarios in `own_work.txt`.
