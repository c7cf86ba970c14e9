# QB22: reconcile acts on a line that only shares an id

Status: fixed.

An independent tester (a model) found it. A failed addition of 50 ended the charge of 500 that had its id.

**Cause.** Any line that took money fitted any call that did, and a failure was not compared at all. A fix now needs the purpose, the amount and the period to fit.

Test: `internal/tools/reconcile/testdata/verdicts.txt`.
