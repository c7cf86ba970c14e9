# VA3: a change of a key or a provider is lost with its last copy

Status: limit.

A model that read the manual and the journal of 0.7.0 listed it. The directory goes back, and no node that is left stored the change.

**Why no fix is possible.** The disks that are left are those of a run in which nobody made the change. So the keys are [suspended](../../docs/recovery.md#when-the-directory-goes-back) once the loss is declared.
