# RU6: an import lists a stopped step needlessly

Status: fixed.

Seed 8139973 of test/model found it. A room was imported in place of a stopped step's, and a charge needed such rooms. The step was listed as having left it unpaid, which a booking in the same place would not cause.

**Cause.** The import ended its attempt before the charge had heard of the new room.

Test: `rare.txt` among the ledger's scenarios.
