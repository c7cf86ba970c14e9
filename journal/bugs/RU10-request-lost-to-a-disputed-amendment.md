# RU10: a request that lost to a once disputed amendment is not listed

Status: fixed.

Seed 8433826 of test/model found it. An early step was UNDONE over a later step's mere amendment. That is listed, but was not if the amendment had been disputed before its step finished.

**Cause.** The dispute links the step to its own part, and the step then counted as having finished on another's effect.

Test: `rare.txt` among the ledger's scenarios.
