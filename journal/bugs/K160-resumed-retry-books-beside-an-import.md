# K160: a resumed retry books beside an import that it never accounted for

Status: fixed.

A tester (a model) found it while trying to break the fix of [K125](K125-retried-step-stops-counting-on-an-import.md). 0.5.0 has it too. One attempt was handed an import with no step. A retry was interrupted and resumed, and was granted other nights.

**Cause.** A resumed run counts as having accounted for every import that its step counts on. What each attempt had accounted for is forgotten at its end.

**Fix.** A resumed run owes such an import anew. One that was handed it keeps it again, as it does its own effects.

Test: `owed.txt` among the ledger's scenarios.
