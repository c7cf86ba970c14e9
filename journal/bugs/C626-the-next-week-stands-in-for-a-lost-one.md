# C626: the next week stands in for a lost one

Status: fixed.

A model tester found it on real nodes. One night in common ended LOST.

**Cause.** The fix of C602 compared lengths.

**Fix.** It compares nights.

**Test.** `wanted.txt` among the ledger's scenarios.
