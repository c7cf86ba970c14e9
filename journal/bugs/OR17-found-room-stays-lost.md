# OR17: a room that was replaced while FOUND stays LOST

Status: fixed.

Seed 7031063 of test/model found it. A step cancelled a FOUND room to replace it, and booked other nights. The room stayed listed as LOST, though its lineage had a new one.

**Cause.** The walk back through a lineage passes over tries that were never committed, so nothing looked at that room again.

Test: `rare.txt` among the ledger's scenarios.
