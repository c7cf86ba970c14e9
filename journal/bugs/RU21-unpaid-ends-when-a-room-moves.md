# RU21: unpaid ends when a room moves

Status: fixed.

Seed 3433 of test/model found it. A room's charge had gone and was UNPAID, and a deposit for that room stood. When the room was amended twice, the second time to other nights, the charge left the list.

**Cause.** `hasOwnCharge` took the deposit for the moved room's own charge, since it was younger than the room's first part. It also counted a charge for the old nights, which had yet to be told of the move.
For an amended room, only a charge that begins after the amendment now counts. The model had the first mistake too, and showed only the second.

Test: `wanted.txt` among the ledger's scenarios.
