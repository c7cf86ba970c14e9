# OR11: a charge loses sight of a room that was moved and then rebooked

Status: fixed.

A long run of test/model found it. A charge needed a room by its token. The room was amended to overlapping nights, cancelled, and booked again for others. The charge was then cancelled, and was not listed as UNPAID.

**Cause.** The amendment's slot was added to the charge's needs first. It then passed for a need by intent, so the room's lineage was not recorded.

Test: `not_replaced.txt` among the ledger's scenarios.
