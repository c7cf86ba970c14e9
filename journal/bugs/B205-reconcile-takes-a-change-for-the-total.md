# B205: reconcile takes a change for the total

Status: fixed.

A tester (a model) found it. A line of 100 that amended 300 became a total of 100.

**Cause.** Such an amount has two readings.

**Fix.** The line is ambiguous, with advice to import it.

**Test.** `TestVerdicts`.
