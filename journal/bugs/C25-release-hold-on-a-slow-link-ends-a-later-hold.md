# C25: release-hold on a slow link ends a later hold

Status: fixed.

A tester (a model) found it while trying to break the fix of [I30](I30-release-hold-ends-a-hold-that-began-while-it-listed.md). The release was delayed by 6 s, and a forgotten booking's slot was granted again.

**Cause.** My first fix sent the command's age with the release, and the node compared it with the hold's when it arrived.

**Fix.** The command compares them itself, as I30 now says, so a delay makes a hold look younger.

**Test.** `TestReleaseHoldLeavesAHoldThatBeganWhileItListed`, whose release is delayed.
