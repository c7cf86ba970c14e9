# XW2: a corrected receipt is called already settled

Status: fixed. Found by a model tester, in a browser.

A list settles a claim with the receipt RL-1. It is sent again with RL-9, and the console says "Already settled". RL-1 stays, and a retry or a cancellation gets it.

**Cause.** The console compared only the outcome and the amount, and with any earlier statement.

**Fix.** `repeats.js` also compares the receipt, with the latest on record. A row that differs is left alone, with a warning, the recorded value and a link to Correct.

**Test.** "a row that differs from the record is not called settled, and leads to its task" in `finance.test.js`.
