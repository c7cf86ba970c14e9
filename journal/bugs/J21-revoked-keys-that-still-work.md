# J21: ways in which a revoked key, or its work, lives on

Status: fixed for restores, descendants and disks that are put back. Open for a node that is cut off.

The project's own manual admitted these.

**A restore brought back a key that was revoked after the backup.** Nothing in a backup can show that, so its keys are now suspended until an operator confirms them. That had been rejected because it stops
every worker, but the hold stops them anyway. Their calls are `unavailable`, so they wait. If the old cluster had revoked the key that restores, nobody could confirm another, so `restore` asks for one to be named first.

**Keys that a revoked key made stayed valid.** A key now records its maker, and a revocation suspends its descendants. To revoke them would make a mistake final. To refuse until the operator chooses would leave
a leaked key working. The caller's own key is spared, and so by default are a first key's descendants, since the manual's setup makes the lasting keys with it and then revokes it.

**Disks that were put back, or a vouch, brought back a revoked key.** The directory's recovery now suspends the keys, from level 6. [The journal](../copied-settings.md) says which are spared, and why.

**Open.** A running node that hears from nobody who knows, and has a partition's majority, honours the key until it reconnects. It cannot tell that from a directory that is down, in which known keys
are promised to work.
A revoked first key also works again on disks from before the cluster had another operator, unless the nodes are given a new one.

Tests: `TestANewFirstKeyConfirmsTheKeysOfAFolderThatWasPutBack`, `TestAVouchSuspendsEveryKeyButItsOwn`, `TestASecuredClusterKeepsItsNamespacesAndKeys` and `TestARevokedKeysDescendantsAreSuspended`.
