# R608: a room's refund comes off a flight

Status: fixed.

A model tester found it on real nodes. A capture for a flight of 200 was granted 180.

**Cause.** The fix of R603.

**Fix.** That fix is undone.

**Test.** `test/finds/new-rules/rooms_refund_comes_off_a_flight.py`.
