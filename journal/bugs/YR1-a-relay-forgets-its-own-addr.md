# YR1: a relay does not find a restore at the addresses that it has left

Status: fixed.

A model tester switched to a standby, lost that, and restored at the first addresses. The relay went on dialling the standby. The fix of [XA3](XA3-a-relay-forgets-a-switch.md) extended this from the keys in use to all.

**Cause.** A client that has followed the ledger ignores any other cluster at its old addresses.

**Fix.** A restored cluster names its backup's cluster in its routes, and a relay goes on there. One that has had no worker for ten minutes cannot hear of it, and must be restarted.

**Test.** `TestARelayThatFollowedASwitchFindsARestoreAtItsOwnAddress`.
