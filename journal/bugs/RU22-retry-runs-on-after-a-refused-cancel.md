# RU22: a retry runs on after its room has changed, if its cancel was refused

Status: fixed.

Seed 507427 of test/model found it. A retry asked to cancel its own room after another step had, and the hotel refused. The other step then amended the room, and the next retry was not told. It is now UNDONE.

**Cause.** The step was taken to do without the room for good, though it owed the room again. [OR14](OR14-step-finishes-on-a-room-that-it-took-back.md) had mended this only for a room that it was handed.

Test: `rare.txt` among the ledger's scenarios.
