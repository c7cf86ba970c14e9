# C617: a retry's turn books and drifts

Status: fixed.

A model tester found it on real nodes. The turn passed, its flight was booked, and its charge was DRIFT.

**Cause.** `knowsPrice` left out what the turn was to book.

**Fix.** It adds those bookings.

**Test.** `turn_foresight.txt` among the ledger's scenarios.
