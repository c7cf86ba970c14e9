# J7: An entry that may be torn is dropped in silence beside a lost disk

Status: fixed.

The project's own journal admitted this, and a model that read the journal listed it. No run had shown it.

After a reboot, a bad entry in a log's last write may be torn, or synced and damaged since. It was dropped whatever the peers had lost. If its other copy had been on a wiped
disk, an acknowledged write went with no hold. A peer whose witness had shown its disk to be old could also testify that the entry was never committed.

Now the entry is dropped with a hold if a peer that is known to have lost data could have made the majority. An old disk no longer testifies.
`TestATornWriteBesideALostDiskBringsTheHold` shows both. It replaces `TestATornWriteAndALostDiskNeedNoOperator`, which staged the same faults and demanded the silence.

The cost: a real tear beside an empty disk now needs `release-hold`. The write itself cannot be saved, since both its copies are gone.

I considered a hold also when a node drops a last write that has lost its outline, beside an empty disk. That is how an ordinary power cut leaves a log, and a
sector of zeros there leaves no trace at all. So it is the case of [J32](J32-two-copies-go-back-across-a-reboot.md).
