# Noticing what the nodes cannot know

## The problem

Two losses had been left open as impossible. [J32](bugs/J32-two-copies-go-back-across-a-reboot.md): after a reboot, two old disks of three look like a power cut.
[I71](bugs/I71-away-voters-that-hear-nobody.md): nodes that missed a recovery look to themselves like the survivors of a failure. Both proofs assume that only the nodes' bytes are evidence.
There are three other parties.

| Who | Knows | Built |
| --- | --- | --- |
| The file system | A copied file has a new birth time, which no tool can set. | An empty file names the newest segment's. An untrue one makes the disk count as old. |
| A backup | It has writes that the cluster lacks. It already said so, and stopped. | It now holds every partition first. |
| A client | It has seen a later generation. | It sends that, and a node that is behind refuses. |

## Copies

| Option | Why not |
| --- | --- |
| One marker file's inode or birth time | `rsync` leaves a file alone that has not changed. The newest segment always has. |
| Inodes | Some file systems number them anew at each mount, so a power cut would bring a hold. |
| ctime | Kubernetes changes the group of every file at a mount. |
| A record in the log | 0.6.0 could not read it. It ignores a file that it does not know. |

The cost is a needless hold if most folders are moved at once, and any move of a sole replica. A fixture must leave the note out.

## The backup's hold

A service manager restarts a backup that has stopped, for ever. So the hold's cause is a hash of the backup's position, and a partition logs each cause once. A loss that an operator has already
recovered from must bring none. I thought of comparing the backup's time with the hold's, but those are two machines' clocks. Every recovery skips at least 65,536 terms, which needs no clock.

## The release

`release-hold` now waits until the members have stored the recovery. That clashes with [N103](bugs/N103-one-lost-partition-keeps-all-held.md), where whole sets of nodes are down, and cannot be removed because they hold replicas.

| Option | Verdict |
| --- | --- |
| Wait for every member | A `vouch` is for one node that is gone, so every release after one would be refused. One node of three can elect nobody. |
| Count a node whose port refuses as stopped | It is the very node of I71, which is started later. The operator would never be told. |
| Wait only after `--restored` | A vouched disk may be old too. That is why it is held. |
| Wait while the silent members could form a majority, unless the operator names them as stopped | Chosen |

A node that joined only in the lost history is on no list. With it, one silent member is enough.

## Dating a hold

The command must not release a hold that began after it did. A leader gives the hold's age at some moment of the listing, and the command had taken the earliest, within 250 ms. A test had been eased to match.
It now takes the latest, and lists again while its own start lies between the two. The test starts its hold at once again.

## Snapshots with memory

`TestAMachineThatWentBackWithItsWitnessHelpsNoShorterLogToWin` is the case that is noticed: the leader counts on a write that the node lacks. [RC3](bugs/RC3-snapshots-with-memory.md) is the one that is not.
