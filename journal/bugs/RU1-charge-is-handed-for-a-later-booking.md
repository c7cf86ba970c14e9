# RU1: a charge with no needs is handed to a call that needs a later booking

Status: fixed.

Seed 8152367 of test/model found it. A charge of 10 stated no needs. A seat was booked afterwards, and an equal call that needed the seat was handed that charge. Its caller was told that the seat was paid for.

**Cause.** `outOfDate` compared needs only if the effect had some. One with none is now taken to be for the bookings that stood when it was claimed.

Test: `rare.txt` among the ledger's scenarios.
