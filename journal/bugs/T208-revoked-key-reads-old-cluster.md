# T208: a revoked key reads every receipt at the old cluster

Status: fixed.

A tester (a model) found it in 0.7.0. After a switch, a key that was revoked at the new cluster still got histories from the old one, where no key can be revoked.

**Cause.** A sealed partition serves copies, so that a switch can finish. Nothing ended that at the move.

**Fix.** A cluster that has moved serves only a list of methods, which tell where the ledger is or look after the nodes. It gives no histories, events, keys, settings or audit records, and endorses no backup. A key that operated it can still see its status, and drain its nodes.

`TestASwitchWhoseCommandDies` then failed: `follow` had relied on reading the last catalog after the move. A relay now copies the catalog before it passes a seal on.

**Test.** `TestKeysAndSettingsLastThroughEveryWayOfCopying`, with "a switch".
