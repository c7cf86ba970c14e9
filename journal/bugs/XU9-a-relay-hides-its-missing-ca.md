# XU9: a relay's missing CA is blamed on its workers

Status: fixed.

A model tester started a relay with no `--ca`. Its workers were told to set `INTENTLEDGER_CA`, which they must not have.

**Cause.** The relay passed on advice that was worded for itself.

**Fix.** A failure to reach the cluster says that it is the relay's.

**Test.** `TestAWorkerBehindARelayIsToldWhyNoNodeAnswers`.
