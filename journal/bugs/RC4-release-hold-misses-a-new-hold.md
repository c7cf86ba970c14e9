# RC4: release-hold can release a hold that began just after it

Status: fixed.

A review (a model) found that a fault test had been eased, by 250 ms before its fault, to let this pass.

**Fix.** The command releases only holds that are proven older than itself; see [noticing-old-disks.md](../noticing-old-disks.md#dating-a-hold). The delay is gone.

The backup tests had also been given five tries at a release, since they ran it before a restarted node's partitions had logged their holds. The command was right, and the tries could have hidden a needless refusal.
They now wait until the holds are listed, and then have one try.

Tests: `TestOnlyAHoldThatIsOlderThanTheCommandMayBeReleased` and `TestReleaseHoldLeavesAHoldThatBeganWhileItListed`.
