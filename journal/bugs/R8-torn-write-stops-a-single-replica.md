# R8: A torn write stops a partition that has one replica

Status: fixed.

An independent tester, a model, tore an unacknowledged write on a cluster with `--replicas 1`. The partition waited for "word from every voter", and about half of 16 rooms could not be read.

A lost entry was weighed only when a peer replied, and there was no peer. A replica with no peers now weighs it at once. It drops a write that may be torn, and still waits
for an operator if the entry is known to have been synced. `TestATornWriteAloneNeedsNoOperator` shows it.

The cost: with one replica, a last write that is damaged during a reboot passes for torn. Nothing can tell the two apart.
