# J21: three ways in which a revoked key, or its work, lives on

Status: open.

The project's own manual admitted these. One is narrowed, and none is gone.

**A node that is cut off honours the key.** A revocation now waits for every node that can be reached, and names the others. A node that starts asks its peers first; see
[A2](A2-revoked-key-works-after-restart.md). What is left is a running node that hears from nobody who knows, together with a majority of some partition. It cannot tell that from
a directory that is down, in which known keys are promised to work. So no fix keeps both promises.

**A restore brings back a key that was revoked after the backup.** Nothing in the backup can show that. Suspending all restored keys would stop every worker and
the restore's own key, in every restore. A recovery from disks now keeps any revocation that one node has; see [R1](R1-directory-ignores-changes-after-recovery.md).

**Keys that a revoked key made stay valid.** The manual's own setup makes the lasting keys with the first one, and then revokes that. Revoking descendants would lock its users out.

None of these three was built. The first two need a fact that the node cannot have.

Shown on real nodes by [restore_revives_a_revoked_key.py](../../test/known/finds/admitted/restore_revives_a_revoked_key.py). That is the second of the three. The other
two have no script.
