# I50: a group stays on one disk after dead nodes were removed

Status: fixed.

A tester (a model) found it while trying to break the fix of [I32](I32-restored-copy-waits-for-two-removed-nodes.md), which caused it. No release had it. After `release-hold`, writes were confirmed on one disk for good.

**Cause.** The planner leaves a group alone if most of its members are lost, and a dead node stays marked as lost when it is removed.

**Fix.** Removed members do not count there. And `release-hold` waits while most of a held partition's replicas are on removed members, so nothing is granted on too few disks.

**Tests.** `TestAGroupIsRepairedThoughMostOfItsMembersWereLostAndThenRemoved`, and `TestAGroupThatGoesOnWithoutRemovedVotersSkipsTermsAndStaysHeldUntilRebuilt`.
