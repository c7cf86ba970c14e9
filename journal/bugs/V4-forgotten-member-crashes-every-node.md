# V4: a member that the directory has forgotten makes every node panic

Status: fixed.

An independent tester (a model) let a node join between the copies of the disks. When it died after the recovery, the report of its loss indexed past the directory's members.

**Cause.** All copies had the member, and the directory's own state did not.

**Fix.** The directory already ignored news of strangers. With the merge of [V1](V1-directory-reissues-plan-numbers.md) it also keeps the member. A node whose id has been given to another joins again.

**Tests.** `TestAMemberThatJoinedInALostHistoryStaysOne`, `TestANodeWhoseIdWasGivenAwayJoinsAgain`.

**Cost.** That node's data is set aside, and not used.
