# RC5: after a recovery, a learner that is ahead keeps its group from electing

Status: fixed.

The simulator found it, in seeds 11437 and 17122 of that day. Two of a group's three voters lost their disks in the middle of a move, and an operator vouched for them. The directory began its generation before the third voter had won.
That voter then waited for any holder whose log had a later term. The only one was a learner, which cannot campaign.

**Fix.** A learner's later term counts only if it is from after a recovery.

Test: `TestALearnerThatIsMerelyAheadKeepsNoVoterFromCampaigning`.
