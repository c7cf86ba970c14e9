# YR1: a relay forgets its own `--addr`

Status: fixed.

A model tester switched to a standby, lost that, and restored at the first addresses. The relay went on dialling the standby. The fix of [XA3](XA3-a-relay-forgets-a-switch.md) bred this for new keys, and the key in use had it before.

**Cause.** The addresses that a relay had learnt replaced those that it was given. A client that has moved also ignores any cluster at its old addresses.

**Fix.** New connections try both. A relay drops a key's connections once another cluster answers at an old address while its own does not.

**Test.** `TestARelayThatFollowedASwitchFindsARestoreAtItsOwnAddress`.
