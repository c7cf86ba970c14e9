# K160: a resumed retry books beside an import that it never accounted for

Status: open.

A tester (a model) found it while trying to break the fix of [K125](K125-retried-step-stops-counting-on-an-import.md). 0.5.0 has it too. One attempt was handed an import with no step. A retry was interrupted and resumed, and was granted other nights.

**Cause.** A resumed run counts as having accounted for every import that its step counts on. What each attempt had accounted for is forgotten at its end.

It came too late for a fix to be tested, and none was tried. A resumed run could owe such imports anew, at the cost of a needless DRIFT. Until then, give imports their step.

Test: `test/known/run.py K160`.
