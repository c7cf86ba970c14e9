# I51: a returning disk overrules a group that went on without removed voters

Status: fixed.

A tester (a model) found it while trying to break the fix of [I32](I32-restored-copy-waits-for-two-removed-nodes.md). No release had it there. Bookings from after `release-hold` were lost, and their slots granted again.

**Cause.** A replica that had only been away went on with a hold, but in low terms, since only `--restored` and `vouch` skipped them. So the lost history's log won an election.
A group that is listed again where it was before a move had the same gap.

**Fix.** Both skip to the time in microseconds, as the others do.

**Test.** `TestAGroupThatGoesOnWithoutRemovedVotersSkipsTermsAndStaysHeldUntilRebuilt`.
