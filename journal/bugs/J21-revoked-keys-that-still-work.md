# J21: ways in which a revoked key, or its work, lives on

Status: fixed, within the limits below.

The project's own manual admitted these.

**A restore brought back a key that was revoked after the backup.** Nothing in a backup can show that, so its keys are now suspended until an operator confirms them. That had been rejected because it stops
every worker, but the hold stops them anyway. Their calls are `unavailable`, so they wait. If the old cluster had revoked the key that restores, nobody could confirm another, so `restore` asks for one to be named first.

**Keys that a revoked key made stayed valid.** A key now records its maker, and a revocation suspends its descendants. To revoke them would make a mistake final. To refuse until the operator chooses would leave
a leaked key working. The caller's own key is spared, and so by default are a first key's descendants, since the manual's setup makes the lasting keys with it and then revokes it.

**Disks that were put back, or a vouch, brought back a revoked key.** The directory's recovery now suspends the keys, from level 6. [The journal](../copied-settings.md) says which are spared, and why.

**A node that was cut off with a partition's majority honoured the key for ever.** It now takes keys only for `--trust-keys-for` after it last read the directory, or started. The default is an hour.
The cost is that a secured cluster stops once its directory has had no majority for that long. Deadlines then stand still.

**Limits.** Within that time the key works there. The node cannot tell a revocation behind a cut from a directory that is down, when tasks are promised to go on. For the same reason the key
can still read that node's status and metrics, and vouch, since that is how a directory is brought back. The time is not stored, so each restart of the node grants it anew.
A revoked first key also works again on disks from before the cluster had another operator, unless the nodes are given a new one.

Tests: `TestANodeThatIsCutOffFromTheDirectoryStopsTakingKeys`, `test/finds/admitted/cut_off_node_honours_a_revoked_key.py`, `TestANewFirstKeyConfirmsTheKeysOfAFolderThatWasPutBack`, `TestAVouchSuspendsEveryKeyButItsOwn`, `TestASecuredClusterKeepsItsNamespacesAndKeys` and `TestARevokedKeysDescendantsAreSuspended`.
