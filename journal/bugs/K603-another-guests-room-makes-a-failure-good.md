# K603: another guest's room makes a proxy's failed call good

Status: fixed.

A model tester found it. Ann's further nights failed in one proxy, by a bad date or an outage. Bob's room was booked, and another proxy then charged Ann 900 for a room of 300.

**Cause.** The note of such a call had only its kind, and any effect of that kind made it good.

**Fix.** A call with bad arguments keeps its subject. A note in the cache folder has 32 bits of a digest of its slot, and no name.

Test: `TestAnotherGuestsRoomMakesNoFailureGood` in test/mcp.
