# O604: a webhook lets a retry past half a swap

Status: fixed.

A model tester found it on real nodes. The hotel reported that the disputed old room had ended, and the swap's retry booked again.

**Cause.** As in O603.

**Fix.** A claim for the slot of such a room is CONFLICT.

**Test.** `TestAnOvertakenRoomThatEndsStaysListed`.
