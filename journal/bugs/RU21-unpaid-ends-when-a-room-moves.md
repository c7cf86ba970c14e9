# RU21: unpaid ends when a room moves

Status: open.

Seed 3433 of test/model found it. A cancelled charge can leave the UNPAID list when other steps amend its room and swap a second charge for that room.

**Cause.** Read, and not tested: once the room has moved, `hasOwnCharge` takes the second charge for the room's own, though that was made for the old dates.

Test: `test/known/run.py RU21`.
