# K162: a retry that is refused over an amended room goes on to pay

Status: open.

A checker (a model) traced it from a record of load under faults. 0.5.0 has the same code. Another step had amended the room to the same amount and intent. The retry's other booking was DRIFT, and its next claim was granted.

**Cause.** An attempt is at odds only with its own step's claims, and the amendment that it inherits is another step's.

It came too late for a fix to be tested, and none was tried. `linkAtOdds` on an amended part already means that the attempt owes its amendment, so being at odds needs a mark of its own.

Test: `test/known/run.py K162`.
