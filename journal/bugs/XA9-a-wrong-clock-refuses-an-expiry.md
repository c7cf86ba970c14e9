# XA9: a node with a wrong clock refuses a key's expiry

Status: fixed.

A model tester set a node two days ahead, and it refused `--expires 1h`.

**Cause.** That check read the machine's clock.

**Fix.** It goes by the cluster's time.

**Test.** `TestAKeysExpiryIsCheckedByTheClustersTime`.
