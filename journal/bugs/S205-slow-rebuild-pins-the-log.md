# S205: a slow rebuild grows the leader's log without bound

Status: fixed.

A model tester found it on real nodes. A node was rebuilt over a link that was slower than the writes. The leader's log reached 1,431 MiB, and went on growing.

**Cause.** A snapshot on offer pinned the log, whatever its size. All groups share that log.

**A first fix fell short.** It bounded each group's pinned bytes, by 768 MiB or by what the follower had pulled, and freed the other groups' entries only from 2 GiB on. The bound belongs to the log.

**Fix.** At 896 MiB of log, a group that pins the oldest segment gives its snapshot up (`storage/log_ceiling.go`). Until then, up to 224 MiB of its entries are carried to the end of the log, so that the other groups' are freed.
A ceiling alone would keep a large, busy partition from ever being rebuilt. So after a pull that was faster than the writes has lost, the next one has no rests, and the partition sheds new tasks so as to log half as much (`snapshot/race.go`).
Shedding at the first try, or for a pull that is slower than the writes, would let one bad link stop a healthy majority.

**Cost.** A rebuild may be made twice or more, and its partition then begins fewer tasks until it ends.

**Tests.** `TestAStalledPullKeepsNoLogPastItsCeiling`, `TestASnapshotKeepsItsEntriesOnlyUpToTheCeiling`, and those in `snapshot/race_test.go`. The shedding has not run on real nodes.
