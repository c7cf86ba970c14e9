# F212: `spending` and `find` wait an hour for their dead node

Status: fixed.

A model tester found it on real nodes. The command had three addresses, and waited in silence once its node was killed.

**Cause.** It picked a node once, and retried there until its timeout.

**Fix.** It picks a node again after each failure, and goes on from its cursor. It fails after 15 s with no whole page.

**Test.** `TestSpendingGoesOnAtAnotherNode`.
