# I71: nodes that missed a recovery, and can reach nobody who knows of it, serve the lost history

Status: open.

A developer (a model) staged it on real nodes, as what the fix of [I60](I60-away-voters-grant-before-they-hear.md) leaves. A partition was put back from before a move, and released. The node that it had moved to
was started while the restored one was frozen, and granted taken slots again. Nodes that were frozen or cut off during the recovery, and never restarted, are in the same position.

**Cause.** They have a majority of the partition, and all that they see is that nodes which hold none of it are silent.

**Why there is no fix.** That is just what they see when those nodes are dead and there has been no recovery. A majority must then serve. Nor can the restored side wait for their word: a recovery is for when they may be gone for good.
Only the operator knows, so [the manual](../../docs/recovery.md#limits) says to stop such nodes before `release-hold`.

Test: `test/known/run.py I71`.
