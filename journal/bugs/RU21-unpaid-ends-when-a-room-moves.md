# RU21: unpaid ends when a room moves

Status: open.

Seed 3433 of test/model found it. A cancelled charge can leave the UNPAID list when other steps amend its room and swap a second charge for that room.

**Cause.** Not traced. The model keeps the listing, and either may be wrong. The step that cancelled the charge is still running.

Test: `test/known/run.py RU21`.
