# B211: reconcile leaves out a second equal refund

Status: fixed.

A tester (a model) found it. A refund with its own id and key was ambiguous.

**Cause.** Any equal refund with no line passed for its twin.

**Fix.** One from before `--since`, with another id and key, does not.

**Test.** `TestVerdicts`.
