# G13: observer calls parallel calls fenced

Status: fixed.

An independent tester (a model) found it in d979f05. Of two observed calls side by side, one was judged fenced.

This is one instance of [a shared cause](causes.md#observers-kept-apart), which has the fix.

Test: `test/conformance/scenarios/observe_only.txt`.
