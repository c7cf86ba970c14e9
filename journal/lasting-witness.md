# A witness that outlasts a power cut

## The problem

The witness in `/dev/shm` is gone after a reboot, so the node had to hear from every peer ([J14](bugs/open/J14-reboot-beside-a-dead-node.md)). With one node dead, a clean reboot of another left none of 12 partitions serving.
After a power cut, two sound nodes served nothing until the third came, 15 s later. J14's file shows that the peers cannot stand in for the witness.

A model that studied the failure recalled that etcd, CockroachDB and TigerBeetle trust any disk that passes its checksums. It proposed a setting that does so, or a witness outside the machine. The first gives up the rule for old disks.

## Why it cannot be free

Take two runs. In one, the power fails just before frame *n* is synced. In the other, the disk is imaged at that moment, the node acknowledges *n*, the power fails, and the image is put back.
The disk is the same in both, and the node must serve in the first and wait in the second. So something off that disk must have changed durably *before* the acknowledgement.
The peers are no such place: the only one that has *n* may be the one that is away.

| The witness is written | A write takes | After a power cut | Verdict |
| --- | --- | --- | --- |
| Never | 182 µs | It waits. | The default |
| At each start | The same | An image from the same run passes. | Unsafe; a planted bug |
| Every few ms, in the background | The same | An image from the last few ms passes. | Unsafe |
| At a start and at a clean stop | The same | It waits. | Safe and free, but only for an orderly reboot |
| Beside each frame | 278 | It names *n* and the log lacks that, in both runs above. To serve is unsafe, and to wait is common under load. | No |
| Beside each frame, with the frame's bytes | At least 278 | The log is mended from it. | Safe. But payloads would lie on a second disk, out of erasure's reach, and recovery would have a second source. Not built. |
| After each frame | 392 | It serves. | Safe |
| After each frame, and after a read | 425 | It serves, and a machine that went back with its memory stops. | Safe; built first |
| The same, with the read during the log's write | 379 | The same | Chosen |
| The same, but a commit that all replicas have synced does not wait for it | Not measured | It serves. | It would hide the cost while all are well, but needs two kinds of acknowledgement in Raft. Not built. |

The times are medians of five runs of `BenchmarkAWriteWithALastingWitness`, on a busy shared machine. The runs of one option differed by up to 40%, so the read's cost, and its overlap, are within the noise.
The witness lay on the log's own disk, for lack of a second. So a witness as fast as the log doubles a write, and the best safe design would still add about half.

My first plan was the write beside each frame, with the two sums that the witness in memory has. That one is safe only because it is told again, for nothing, before the acknowledgement.

## The rules

- A log that ends in the stamped frame, or in the next, has lost nothing. In the second case the stamp is moved before the node may act on that frame.
- A stamp at or beyond the log's last frame, with another sum, shows an old disk. If most disks are so, the partition is held, which also narrows [J32](bugs/J32-two-copies-go-back-across-a-reboot.md).
- A stamp further behind proves nothing. The node has run without it.
- The stamp also tells a torn last frame from a damaged one. Otherwise the replica would wait for its peers' word on that frame.
- The file is read during each write of the log, and must still have the last stamp. That stops a process which has woken from a snapshot with its memory.
- I first had one slot, and then saw that a snapshot between that read and the store would overwrite the evidence. Two slots, written in turn, leave a later stamp for the next read. Both must be intact, or damage to the newer would leave the older to vouch for an image.

## A witness that was left behind

An operator stops a node, images it, runs it without `--witness`, and later puts the image and the flag back. The stamp names that image exactly.
A note in the folder could refuse the start without the flag, but 0.8.0 would ignore it. So a node with a lasting witness keeps the one in memory empty.
Any start without the lasting one then has no proof, and takes a new [start number](old-processes.md) that all its peers store. They ignore the image, which has the old number.

## Results

Three nodes of one core ran under 2,000 effects a second. The witnesses lay on a fourth ext4 disk, which also lost its unsynced writes in a power cut. All audits were clean.

| Script in `test/failures` | Before | With `--witness` |
| --- | --- | --- |
| `second_fault.py`: a reboot beside a dead node | Down until an operator acted | All partitions served in 1.0 to 1.1 s, in three runs. Without the flag they still wait. |
| `power_cut.py`: the third node is 15 s late | Down for 16.4 s | They served in 1.2 to 1.3 s, in three runs. |
| `rolled_back.py`: a disk is put back by blocks | Not run | No partition served until the absent node returned. |

800 seeds of the simulator with witnesses passed, with 2,060 disks rolled back. In a third of them, some starts lack the witness. Four planted bugs are caught, two of them by the first seed.

## What is left

- If both disks are rolled back together by blocks, every byte and birth time agrees. No node can notice that, so the manual says where a witness may lie.
- A leader that went back with its memory can answer reads until its first write ([RC3](bugs/RC3-snapshots-with-memory.md)).
- The chart's volume for a witness has been tried only as plain processes, and not on Kubernetes.
