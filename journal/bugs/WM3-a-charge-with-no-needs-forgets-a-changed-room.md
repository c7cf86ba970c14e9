# WM3: a charge with no needs forgets a changed room

Status: fixed.

The exhaustive check found it in three steps. A charge with no needs paid for Ann's room of 300. She moved to one of 200, and 100 went back. Cy added her own room by name. Ann then moved to one of 450, and nothing was listed.

**Cause.** Once a sale had any needs, its first charge was taken to be only for bookings that were older than itself.

**Fix.** It is also for those that have taken their places.

**Test.** The menu `fixed` of the exhaustive trips, with `-every.calls 3`.
