# TE6: a restart warns of entries that it never lost

Status: not a bug.

After a restart on a full disk, a node logs "the disk lacks entries that it once acknowledged", and forces an election. A model tester traced it, with a build that also logged the heartbeat and the log's end.

In all 26 such lines of five faults, the leader's count of this log equalled its last index. The stored term was the leader's, and the last entry was of the term before.
So the replica had acknowledged a new leader's first append, and had stored no entry of the new term. A start takes the term of its last acknowledgement from the last entry, and so cannot tell that from a disk that went back.

Nothing is lost, and the records of those runs show no missing write. It costs one election in each such group. It was also seen once after a power cut, with no full disk.
After a real rollback, the leader's count was 70 to 410 entries beyond the log.
