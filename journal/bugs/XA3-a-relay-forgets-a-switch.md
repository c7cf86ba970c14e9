# XA3: a relay follows a switch only for the keys in use

Status: fixed.

A model tester switched to a standby and stopped the first cluster. A worker with another key could then not connect.

**Cause.** Each key's connections started from `--addr`.

**Fix.** They start from the addresses to which any key has followed the ledger.

**Test.** `TestARelayFollowsASwitchForEveryKey`.
