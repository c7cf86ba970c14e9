# R11: remove hangs when its node is removed

Status: fixed.

An independent tester (a model) found it in d979f05. `remove` waits for an hour if the node that it asks is removed.

**Cause.** That node's status was taken for "not yet". **Fix.** A removed node marks itself so in its status, and the command fails and says to ask another.

**Test.** `TestARemoveEndsWhenTheNodeThatItAsksIsRemoved`.
