# QB21: reconcile drops a currency

Status: fixed.

An independent tester (a model) found it. `300.00 EUR` matched 300 dollars, and 30,000 yen were confirmed as 3,000,000.

**Cause.** Only the column `currency` was read. The amount's code or symbol now counts, or else the call's currency. An amount that is ten times off confirms nothing.

Test: `internal/tools/reconcile/testdata/verdicts.txt`.
