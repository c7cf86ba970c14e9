# K901: a dearer replacement loses its room

Status: fixed.

[The record of the three SDKs](../sdk-record.md) showed it in one task of 2,433, and it needs no fault. Under `GATE_STEP` and a budget of 300, a room of 100 is cancelled for one of 200.
Another step is granted 150 meanwhile. The new room is then OVER_BUDGET, and the old one is LOST. Neither order of the two calls would end so.

**Cause.** The budget kept only the old room's share for its replacement.

**Fix.** That of [C615](C615-a-budget-keeps-too-little-for-a-replacement.md), which another tester found at the same time.

**Test.** `test/finds/checks/dearer_replacement_loses_its_room.py`.
