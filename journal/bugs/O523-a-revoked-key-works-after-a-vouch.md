# O523: a revoked key works for seconds after a vouch

Status: fixed.

A model tester found it. A revocation is lost with two disks. After a `vouch`, while the third node is down, the revoked key works for 5 s before it is suspended. It closes a trip with `cancel`, for good.

**Cause.** The partitions served while the directory's recovery waited for copies.

**Fix.** With keys, a vouch first lets the directory recover and has the nodes store that. Only then do the partitions go on. If the directory finds no majority in 3 s they go on without it, as for J21.

`TestANewFirstKeyConfirmsTheKeysOfAFolderThatWasPutBack` had also failed once. Reading gave two ways, and neither was reproduced. A loop could answer a read of the directory before the front door had that version, and a first key that was not yet listed escaped its suspension. Both are closed.

**Test.** `TestAVouchSuspendsEveryKeyButItsOwn`.
