# journal/bugs/C508: a cancel misses a successor behind 32 stays

Status: fixed.

A model tester found it on real nodes. A step's cancel of a room that had been moved succeeded while the new room stood.

**Cause.** Only the first 32 holders of the subject were searched.

**Fix.** If there are that many, the canceller's next claims are searched too.

**Test.** `TestACancelSeesTheSuccessorBehindManyStays`.
