# XO6: the new `backup` locks the old release out before the level has risen

Status: fixed.

A model tester continued a backup of 0.8.0 with 0.9.0, as the upgrade says. 0.8.0 could then neither check nor continue it.

**Cause.** Each block was stamped with the program's level.

**Fix.** It has the manifest's level. That is now the highest of the catalog's and of the log entries that were read, and every reader checks it first.

**Test.** `TestAFileIsOfItsClustersLevel`, and the roll with a standby, in which both releases take turns at one folder.
