# O603: a close forgets half a swap

Status: fixed.

A model tester found it on real nodes. After a restore, a deadline cancelled the disputed old room. The task was settled while the forgotten new room stood.

**Cause.** The dispute ended with the old room.

**Fix.** It lasts until the forgotten call is imported, or a person settles it.

**Test.** `TestAnOvertakenRoomThatEndsStaysListed`.
