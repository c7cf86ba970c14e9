# VE9: a rebuild or backup holds erasure up

Status: open, for the partition that is being copied. Fixed for all the others.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erasure can pass `--erase-within`.

**Trigger.** The copy of one partition takes over half of that time, which is 12 hours by default. A backup holds no view. A node that is down cannot write to its disk, which is a limit.

**Cause.** A rebuild's sender froze a view of the node's whole store, and a round of erasure waited for every earlier view.

**Fix.** A round waits for an eighth of the bound, and then detaches the view: it copies that partition's keys aside, closes the snapshot, and leaves that partition's files alone. The pull notices nothing.
The round goes on erasing the other partitions, and the log, until the pull ends. It counts as owed until then, so `erasure_owed_seconds` stays true.

The work showed another gap. A round took the tables' debt after its wait, and so could settle a deletion that a later view still kept. Those bytes were then never erased. It now takes the debt before it lists the views.

**Open.** The follower needs the state at one index and every later entry, whole, and it learns of a tombstone only after both. So the sender's view, its log and the follower's copy all keep the task until the follower has caught up.

**Rejected.** Closing the view makes the pull begin again. One that takes longer than the bound would then never end while tasks are being erased, and its partition would stay a replica short.
What is left to try is a pull that needs no log, and repeats the changed keys until it has caught up. That is a new protocol.

**Tests.** `TestARebuildHoldsUpNoOtherGroupsErasure`, `TestARestartErasesADetachedView`, `TestWhatALaterSnapshotKeepsInTheTablesIsErasedByTheNextRound` and `TestKnownVE9ARebuildDoesNotHoldUpItsOwnPartitionsErasure`.
