# XU3: `--signed-by` works only once

Status: fixed.

A model tester changed a cluster's authority. A backup with the flag ran once and signed its folder anew, and then failed with advice to give that flag.

**Cause.** The flag's authority was trusted in place of `--ca`.

**Fix.** It is trusted beside it.

**Test.** `TestAnEarlierAuthorityIsTrustedBesideTheClustersOwn`.
