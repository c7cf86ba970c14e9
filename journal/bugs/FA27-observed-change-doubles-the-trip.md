# FA27: observed change doubles the trip

Status: fixed.

An independent tester (a model) found it in d979f05. In observe-only mode, a change of hotels left two rooms and two charges.

This is one instance of [a shared cause](causes.md#observers-kept-apart), which has the fix.

Test: `test/conformance/scenarios/observe_only.txt`.
