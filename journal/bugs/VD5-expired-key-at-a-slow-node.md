# VD5: an expired key works at a node whose clock is behind

Status: fixed.

The project's own notes admitted it, and a model listed it from there. It was not shown on real nodes.

**Cause.** Expiry went by the machine's clock, even while that was outvoted.

**Fix.** It goes by the cluster's time.

**Test.** `TestAKeyExpiresByTheClustersTime`.
