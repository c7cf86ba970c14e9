# TB3: a retry charges again for its own later room

Status: fixed.

A model tester found it on real nodes. A step charged 300 for the rooms, booked a second room in another slot, and died. Its retry cancelled that charge and made one for both rooms.

**Cause.** The call book answers only if the step's own calls explain what became of an effect. A charge that is unfounded by an added need blames no attempt, so it counted as another's work. The exhaustive check had only one slot for rooms.

**Fix.** Added needs that are all the step's own count as its own work.

**Test.** The call `room:bob book inn` in the exhaustive check, at three calls. Without the fix, 1,964 of 489,495 runs were wrong.
