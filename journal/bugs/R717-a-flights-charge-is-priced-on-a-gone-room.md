# R717: a flight's charge is priced on a room that has gone

Status: fixed.

A model tester found it on real nodes. A Visa was declined for the room. Each retry's charge for only a flight was priced on that room, and told of the decline.

**Cause.** The fix of C701 did not compare what the two calls need.

**Fix.** A call that cannot be compared passes for the declined one only if its needs name the same effects.

**Test.** `declined_totals.txt` among the ledger's scenarios.
