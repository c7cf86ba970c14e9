# TL4: an unknown status confirms a pending effect

Status: fixed. Found by a model tester.

A debit is pending. The check finds it as `requires_action`, and the proxy makes it final.

**Cause.** Any record that did not match `check.pending` counted as confirmed.

**Fix.** `pending` needs `confirmed`, and any other record stays pending.

**Test.** `TestTheProxyAssumesNothingThatTheFileDoesNotState`.
