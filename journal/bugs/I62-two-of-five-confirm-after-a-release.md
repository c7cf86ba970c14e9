# I62: two replicas of five confirm writes after release-hold

Status: fixed.

A tester (a model) found it while trying to break the fix of [I50](I50-group-stays-on-one-disk-after-dead-nodes-were-removed.md). No release had it.

**Cause.** Once three voters were members again, the hold could go, but Raft still left out the two removed ones.

**Fix.** A replica then opens again, and counts all.

**Test.** `TestTwoOfFiveAcknowledgeNothingOnceMostVotersAreMembersAgain`.
