# J8: A stale witness vouches for an old disk

Status: fixed.

The manual admitted this, and a model that read it listed three ways. One variant is left that no node can see; it is at the end.

| The witness | Now | Test |
| --- | --- | --- |
| Was restored along with the folder | Its label holds the ctime of its file. A store into the mapped page leaves that alone, while any copy has another. A witness with the wrong one is cleared. | `TestAWitnessThatIsPutBackWithItsFolderIsNotBelieved` |
| Was left behind while the node ran as another user or on another machine | The other start had no witness, so it took a higher number, which every voter has stored. The old folder's number is refused. See [FA1](FA1-old-process-makes-a-second-majority.md). | `TestAnOldProcessMakesNoMajority`, "restarted under its own witness" |
| Came back with the machine's memory | A replica whose leader counts on entries that it lacks gives up its standing, and counts as an old disk. Before, it forced an election and could then vote for a shorter log. | `TestAMachineThatWentBackWithItsWitnessHelpsNoShorterLogToWin` |

On real nodes the first case granted 24 of 24 slots again before the fix, and none after. The other two were staged only in the simulator.

My first thought was the boot id, but that misses a restore with no reboot. An inode number misses a copy over the old file. I also weighed mixing the ctime into the
witness's sums, which needs no label. But on a kernel that moves the ctime by itself, every log would then look old, and bring a hold.

A witness with no label is believed, or an upgrade from the first release could not serve until its last node was done.

The cost: a `chmod` or `touch` of the witness counts as a reboot, and so may its page being swapped out.

## What no node can see

Take a memory snapshot of B while C is away. A and B acknowledge a write. Put the snapshot back, and let B meet C while A is away. B and C then have exactly the memory, disks and
messages that they would have had if B had been paused at the snapshot, and there they must serve. Only the hypervisor knows the difference. The manual says to restore disks only.
