# N604: a cancel by hand lists its stopped step late

Status: fixed.

The model of the rules found it, with seed 300. The step's other booking was listed only when its retry was refused.

**Cause.** In a task with no relations, the end of a FOUND effect was not followed up.

**Fix.** It is.

**Test.** `stopped.txt` among the ledger's scenarios.
