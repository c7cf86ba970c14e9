# QB32: a second standby is promoted after a switch to the first

Status: fixed.

An independent tester (a model) switched a cluster to one standby, and then ran `promote --from` at another. The command said that the old cluster
now sent its workers there. After `release-hold`, both standbys granted the same slot.

**Cause.** A request to depart that comes too late changes nothing, and its answer says so. The command did not read that answer, and it promoted before it asked.

**Fix.** With `--from`, it first asks that cluster, and refuses if the ledger has moved or is moving elsewhere. It also reads the answer, for a switch that comes in between.
Without `--from` a promotion cannot know, just as it cannot stop a cluster that is only cut off.

Test: `TestASecondStandbyIsNotPromotedAfterASwitchToTheFirst`.
