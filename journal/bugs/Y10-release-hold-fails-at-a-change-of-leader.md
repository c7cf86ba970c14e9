# Y10: release-hold fails at a change of leader

Status: fixed.

`TestVouchAsksFirst` failed once in CI. Just after a `vouch`, `release-hold` ended with "the leader changed", though it only had to list the held partitions.

The command asked once, and leaders stop and start serving as a hold begins. It now asks again until its timeout. It lists first and releases afterwards, so that
a release which is repeated still names every partition.

Test: `TestReleaseHoldOutlastsAChangeOfLeader` in `test/api`. With no majority, the command now takes its whole timeout to fail.
