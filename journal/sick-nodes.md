# One judge of a node's health

It replaces the detectors of [slow-nodes.md](slow-nodes.md). The manual's [section](../docs/recovery.md#a-sick-node) has the rules.
