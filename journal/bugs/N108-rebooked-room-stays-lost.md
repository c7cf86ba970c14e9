# N108: a room stays LOST after its step has booked other nights

Status: fixed.

A checker (a model) found it in 0.6.0. A replacement was declined, and the step booked other nights for that guest. A person was told to book again.

**Cause.** Only a claim that named the room or overlapped it ended the listing, though other rules took those nights for its successor.

**Fix.** Those nights continue the room's lineage. See [lineages.md](../lineages.md).

Test: `lineages.txt` among the ledger's scenarios.
