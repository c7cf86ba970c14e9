# VD6: a key that may back up can forge a backup

Status: open. No fix has been tried.

A model that read the manual of 0.7.0 listed it. It takes write access to the backup's folder. A node endorses any signing key that such a caller sends, so the caller can sign a changed manifest.

A node could sign the contents that it sends, in place of what the command gives it. That is no small change. The command builds and merges the files itself, and signs each manifest while the cluster may be down.
So `restore` would have to check the nodes' signatures on the pieces, and prove that none is missing. That needs a new format.

An older signed copy also passes. That is a limit, since it has the bytes of a true backup whose successors were never made. `restore` prints its time.

**Test.** `TestKnownVD6AKeyThatMayBackUpCannotForgeABackup`, which is expected to fail.
