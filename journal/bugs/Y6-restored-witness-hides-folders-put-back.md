# Y6: two folders that are put back with their witnesses bring no hold

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. Two nodes' folders were put back together with `/dev/shm`, and 10 of 10 committed slots were granted again.

**Cause.** A copied witness was only cleared. It is known by its ctime, which some kernels move by themselves when a swapped-out page is stored into, so that alone proves nothing.

**Fix.** Nothing maps the label while the node runs, so no kernel moves its ctime. A third file, the seal, records that. If the witness and the label have both changed, they were put back,
and the disk counts as old, even across a reboot.

**Tests.** `TestAWitnessThatIsPutBackShowsThatItsFolderIsOld` failed without the fix. [I31](I31-witness-put-back-without-its-label-brings-no-hold.md) has the tests that guard ordinary restarts.

**Cost.** A `touch` or `chown` of both files looks the same. It brings a hold if a majority then restarts together.
