# C320: turn books and cannot pay

Status: fixed.

An independent tester (a model) found it in b9761348. A turn booked a room, and its charge was STALE.

**Cause.** A need that the turn books was not judged at all. **Fix.** The other effects that match it are judged.

**Test.** `TestATurnPassesJustIfAllItsCallsCanBeMade`.
