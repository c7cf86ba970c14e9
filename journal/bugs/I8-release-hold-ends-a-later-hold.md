# I8: `release-hold` ends a later hold

Status: fixed.

An independent tester (a model) suspected it from the code. A test with a real node showed it: the node was restarted with `--restored` between two tries of one command, and the second try released the new hold.

**Cause.** Each try released whatever was held at that moment. Nobody had reconciled for the new hold, so forgotten effects could be made again.

**Fix.** The listing names each hold by its floor, and every try repeats that list. The node refuses as `aborted` if any other hold stands.

**Cost.** One field in the request and one in the response. A node of an earlier release ignores them, and acts as before.

**Test.** `TestReleaseHoldLeavesAHoldThatBeganWhileItRetried`.
