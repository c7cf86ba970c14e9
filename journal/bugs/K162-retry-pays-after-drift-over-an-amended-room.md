# K162: a retry that is refused over an amended room goes on to pay

Status: fixed.

A checker (a model) traced it from a record of load under faults. 0.5.0 has the same code. Another step had amended the room to the same amount and intent. The retry's other booking was DRIFT, and its next claim was granted.

**Cause.** An attempt is at odds only with its own step's claims, and the amendment that it inherits is another step's.

**Fix.** One test, `owes`, covers a step's own effects, such amendments and imports with no step. A charge also [waits for every owed booking](../owed-bookings.md), refused or not.

Test: `owed.txt` among the ledger's scenarios.
