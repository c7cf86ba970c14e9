# FA11: step counts on a room it was only shown

Status: fixed.

An independent tester (a model) found it in d979f05. A step was undone by the loss of a room that it had been refused over.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test/conformance/scenarios/rules.txt`.
