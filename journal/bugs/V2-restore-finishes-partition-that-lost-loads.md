# V2: a restore finishes a partition that has lost its loads

Status: fixed.

An independent tester, a model, found it. In the middle of a restore, a majority's disks were lost and vouched for. The restore went on, exited with 0, and lacked a third of the rooms.

`Finish` checked nothing. Now every load and the `Finish` name the [stamp](B1-backup-joins-two-histories.md) of the leader that took the first load, and any other leader answers `aborted`.
The restore then sends that partition everything again, and the partition passes over what it has. So the comparison and the finish are one step, with no window between them. The restore also loads the
catalog again before it finishes, and asks at the end whether any partition is still unfinished. A finished partition takes no loads, as before.

Counting holds would have spared a reload after a plain failover, but misses disks that go back with no hold. A count of loaded bytes in the partition's state could drift when
the state is ahead of the log, and would then never match.

`TestARestoreLoadsAgainWhatItsClusterHasLost` in test/backup stops the restore at its `Finish` with a proxy, and puts an older disk back.

The cost is one more pass over a partition's tasks for each change of its leader. A partition whose leader never lasts for one pass is never finished, and the restore keeps saying why.
The second release's `restore` sends no stamp, and is not protected.
