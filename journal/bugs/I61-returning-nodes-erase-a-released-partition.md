# I61: nodes that return just after release-hold erase all that came since

Status: fixed.

A tester (a model) found it while trying to break the fix of [I41](I41-two-sole-voters-serve-after-a-recovery.md). 0.4.0 had it too. Eight of eight bookings from after the release were lost, with no new hold.

**Cause.** The hold could be released before the directory had logged its recovery. The returning nodes' directory was then simply newer.

**Fix.** A release first reads the directory, which answers only after its recovery. That read also ends the recovery's wait for silent members: without that, three fault tests waited too long for their releases.

**Cost.** No hold can be released while the directory has no majority.

**Test.** `TestAHoldIsNotReleasedBeforeTheDirectoryHasLoggedItsRecovery`.
