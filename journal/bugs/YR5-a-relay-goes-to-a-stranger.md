# YR5: a relay goes to an unrelated cluster

Status: fixed.

A model tester started another cluster at one of a relay's addresses, and stopped the relay's own for 4 s. A redelivered step was booked again at the stranger. That was after a switch, and YR6 is the same with none. No release had this: the first fixes of [XA1](XA1-a-relay-refuses-a-restored-cluster.md) and [YR1](YR1-a-relay-forgets-its-own-addr.md) bred it.

**Cause.** The relay took its own cluster's silence for a sign that the other had the ledger.

**Fix.** It leaves only for a cluster that says it was restored from the relay's own.

**Test.** `TestARelayLeavesItsClusterOnlyForARestoreOfIt` and `TestARelayThatFollowedASwitchGoesToNoStrangerAtItsOldAddress`.
