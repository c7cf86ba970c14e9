# XC4: a room that has ended is never listed

Status: fixed.

A model tester found it. A step cancelled May's room for a replacement, booked June, and then May. June's hotel ended that booking, and it was not listed.

**Cause.** Both rooms continued the old one's lineage, and any later member took an earlier one's place.

**Fix.** Only a claim that descends from an effect takes its place.

**Test.** The scenarios in `own_work.txt`.
