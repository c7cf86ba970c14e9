# A5: the last two operators are revoked at once

Status: fixed.

An independent tester (a model) sent two `RevokeKey` calls together. Both succeeded, and no key operated the cluster.

**Cause.** The front door checked before the write. The directory could not, since it did not know the first key.

**Fix.** The directory lists the members' first keys, as for [A8](A8-new-authority-brings-unlisted-key.md), and judges the condition in its log.

**Test.** `TestTheLastOperatorIsNotRevokedWhateverItsCallerHasChecked`.

**Cost.** None. At level 1 only the front door checks.
