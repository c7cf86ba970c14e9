# C312: a retry pays while it owes a booking

Status: fixed.

A tester (a model) found it in b9761348. A retry inherits 32 holds and a room of 300. Its charge of 900 is granted. That breaks the promise C49.

**Cause.** `owed.go:60` looks for bookings only among the first 32 owed claims.

Test: `test/finds/core/retry_pays_behind_32_inherited_holds.py`.

**Fix.** The search for owed bookings passes over other effects before it cuts its list short.

**Test.** `TestManyInheritedHoldsDoNotHideAnOwedBooking`.
