# K125: a retried step stops counting on an import

Status: fixed.

A tester (a model) found it while trying to break the fix of [K67](K67-retry-books-beside-an-import.md), which caused it. The step was `done` after its room had been cancelled.

**Cause.** One link said both that a step counts on an import and that it has accounted for it, and the fix dropped it.

**Fix.** The link stays. That an attempt has accounted for the import is kept with its repeats, which end with it.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
