# VE9: a rebuild or backup holds erasure up

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erasure can pass `--erase-within`.

**Trigger.** A rebuild or backup under way, a damaged replica, a lost majority, or a node that is down.

**Cause.** A rebuild's sender freezes a view of the node's whole store, and a round of erasure waits for every earlier view. A backup holds no view.

**Rejected.** Closing the view makes the rebuild begin again. One that takes longer than `--erase-within` would then never end while tasks are being erased, and its partition would stay a replica short. A fix must let a pull go on from a newer view, which was not tried.

A node that is down cannot write to its disk, which is a limit.

**Test.** `TestKnownVE9ARebuildDoesNotHoldErasureUp`.
