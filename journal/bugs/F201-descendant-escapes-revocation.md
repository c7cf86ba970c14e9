# F201: descendant escapes revocation

Status: fixed.

An independent tester (a model) found it in b9761348. A key that was made or confirmed during its maker's revocation went on working.

**Cause.** Only the front door checked the sender. **Fix.** The directory checks it at the command's place in the log.

**Test.** `TestAChangeOfKeysIsJudgedAtItsPlaceInTheLog`.
