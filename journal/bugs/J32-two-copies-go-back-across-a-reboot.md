# J32: Two copies of a write go back in time across a reboot

Status: narrowed. The rest is a limit.

The manual admits this, and a model that read it listed it. The write is forgotten with no warning, and its slot can be granted again.

No fix is possible within the nodes. Take two runs. In the first, C loses power, and A and B lose it a moment later. In the second, C loses power, A and B are copied at that later moment,
they acknowledge a write, and then they reboot with the copies. All three disks are the same in both runs, byte for byte, and no witness is left. The first run is an ordinary power
cut, after which the cluster must serve by itself. So it serves in the second too.

I looked for evidence in the cases where C ran on, and found none that is sound:

| C knows | Why that proves nothing |
| --- | --- |
| A later start of A than A's disk does | A may have proposed that number, and lost power before it heard back. |
| A committed entry that A and B lack | One old disk and one follower that lags look the same, and that loses nothing. |
| A later term | C may have raised it alone. |

That proof leaves out all evidence but the bytes; see [noticing-old-disks.md](../noticing-old-disks.md).

**Fix.** A folder that is a copy counts as an old disk, by the birth time of its newest segment. A backup that has seen more holds the ledger. With no reboot the
[witness brings the hold](FA2-old-folders-pass-with-no-hold.md).

**Limit.** Block snapshots, and files that are overwritten in place, keep their birth times. Only `--restored` or a later backup then brings the hold.

Tests: `TestMostFoldersThatAreCopiesBringAHoldAfterAReboot` and `TestABackupThatHasSeenMoreHoldsEveryPartitionOnce`.
