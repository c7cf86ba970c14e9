# C708: a retry drifts at a declined addition

Status: fixed.

A model tester found it on real nodes. A step was declined a night, added a late checkout instead, and failed. Every retry was DRIFT at the night.

**Cause.** No follow-up counted as a second choice.

**Fix.** One does for a declined follow-up of its sale. That answer is held for as long as DRIFT was, so that parallel calls still make the declined one anew.

**Test.** `declined_changes.txt` among the ledger's scenarios.
