# RW5: a hold is released over lines that reconcile left

Status: fixed.

After a restore, `reconcile --apply` could not place a capture that lacked its key, and exited with 1. A script went on to `release-hold`, and the step's retry could capture again. The ledger had no trace of the line.

**Fix.** `--apply` tells a held ledger how many lines of its file are left, before it begins and when it ends. `release-hold` refuses while there are any, unless it is given `--accept-unplaced`.

The count is kept with the hold, and not in a task. Many such lines name no task, and a claim for one would have to guess its slot and its money.

At first a file was known by its name alone, so June's clean `statement.csv` wiped out the count of May's (TE4). It is now known by its first line's id too.

**Test.** `TestAForgottenFollowUpIsRecordedOnlyWithItsStepsKey`.
