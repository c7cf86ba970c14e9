# FA13: retry is not told what was cancelled

Status: fixed.

An independent tester (a model) found it in d979f05. A retry cancelled a second tour, since nothing told it of the first.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test/conformance/scenarios/rules.txt`.
