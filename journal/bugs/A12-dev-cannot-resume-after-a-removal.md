# A12: dev cannot resume after a removal

Status: fixed.

An independent tester (a model) found it in d979f05. `dev` cannot resume after a node was removed.

**Cause.** It waited for that node too. **Fix.** It passes over a node that says that it is removed, and marks it in its table.

**Test.** `TestALocalClusterResumesAfterARemoval`.
