# I33: --restored on an empty folder is ignored

Status: fixed.

A tester (a model) found it while trying to break the fix of [I7](I7-restored-nodes-wait-for-each-other.md). 0.3.0 had it too. One copy and two empty folders elected nobody, until the empty ones were started again with the flag.

**Cause.** A shard took the flag from its trust in the disk, and a node that joins with no data has none.

**Fix.** The shards are given the flag itself. An empty folder still brings no hold of its own: only a voter that vouches for itself does, so one lost disk costs nothing, with the flag or without.

**Test.** `TestOneRestoredCopyAndEmptyFoldersNeedNoVouch`.
