# YM21: a rollback of another's found effect is lost

Status: fixed.

The simulator found it. It came with the fix of XM5. A step cancelled another's FOUND replacement and called that a rollback. It stayed listed as LOST after its own step had booked anew.

**Cause.** Any rollback of a replacement left it wanted, whoever asked.

**Fix.** Another step's cancel of a FOUND effect is a plain one, as in 0.9.0.

**Test.** The last scenario in `own_work.txt`, and seed 6814.
