# I42: copies from the middle of a move elect nobody

Status: fixed.

A tester (a model) saw 3 of 23 random recoveries on real nodes leave a partition with no leader. After the fixes of [I11](I11-only-copy-stays-on-a-removed-node.md), [I12](I12-directory-voters-have-no-replica.md)
and [I32](I32-restored-copy-waits-for-two-removed-nodes.md), 22 of 2,000 simulated ones still did. Nearly all had a copy from the middle of a move.

| Cause | Fix |
| --- | --- |
| A search listed only the committed voters. A joiner was closed, while the others waited for its word. | Learners and pending voters are listed too. |
| A Config from just before a move's last entry fitted the placement, but nobody is vouched for under it. | The group is listed again, and held. |
| The longest log, or the only one, was a learner's. | While a hold is owed, a learner may campaign. It needs a majority of the voters, and then hands over. |
| A search waited for a removed holder, a replica for a removed peer's floor, and a move for a removed target. | None of them does. |
| A restored newcomer counted on a welcome that was lost. | `--restored` clears it. |
| A sole voter gets no report, so it never saw that the directory had come to agree. | It looks at each tick. |
| A late copy took its own lost Config for the newest, by its index. | A later plan outranks one that is over. |

What is still stuck in such runs, about 1 in 1,000 with one replica, is [I43](open/I43-directory-was-moving-from-a-removed-sole-voter.md).

**Tests.** `TestCopiesFromAnyStepOfAMoveNeedNoVouch` and `TestAGroupGoesOnFromALearnersCopy` failed without the fix. The smaller causes have tests in `standing` and `directory`.
