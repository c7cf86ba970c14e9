# XG1: a `unique` check hands out another task's booking

Status: fixed.

A model tester had two jobs ask for one room and hour. The API told the second 409, its check found the first job's booking, and it was told `done`. Its cancel then deleted that booking.

**Cause.** The check looked only at the same task's claims, so any other record with that value passed for the call's.

**Fix.** A record is adopted only if it agrees with the stored request, and never after the call's own 4xx. On a `unique` route that repeats nothing, 409 is a decline. See [whose record it is](../whose-record.md).

**Test.** `TestAnotherTasksRecordIsNotAdopted`, and `TestAnOwnRecordIsAdoptedThoughTheAPIRespellsIt` for what must still pass. The `gateway` load of the outside check complained 58 times on 0.9.0.
