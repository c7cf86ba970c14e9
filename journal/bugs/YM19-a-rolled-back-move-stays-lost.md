# YM19: a rolled-back move stays lost

Status: fixed.

The simulator found it. It came with the fix of XM5. A move from May to June was found and rolled back, and another step booked May again. June stayed listed as LOST.

**Cause.** Only June's days could make up for it.

**Fix.** So can those of the room that it had replaced. If June had been committed, May's new room is not of its lineage, and a person must still settle the listing.

**Test.** The scenarios in `own_work.txt`, and seed 13000000163. Seed 2872 showed that the judge asked too much: days 4 to 6 do not make up for 5 to 7.
