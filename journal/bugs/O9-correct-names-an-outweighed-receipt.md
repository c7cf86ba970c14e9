# O9: the Correct dialog names a receipt that the ledger did not take

Status: fixed.

An independent tester (a model) let a check's answer come after the commit, with another receipt. The dialog showed that one, and every correction was refused. In a task with many large requests, the Settle dialog also said that a claim had none.

**Cause.** The dialog took the last receipt in the history for the one on record. The Settle dialog ignored `payloads_left_out`.

**Fix.** Both read the claim itself, from `GetTask`, `GetStanding` or `FindClaim`.

**Test.** "a correction names the receipt that stands" and "a claim's request is shown" in `test/console/moved.test.js`.
