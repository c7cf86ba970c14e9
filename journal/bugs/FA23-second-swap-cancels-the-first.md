# FA23: second swap cancels the first

Status: fixed.

An independent tester (a model) found it in d979f05. Of two swaps of one original, the second cancelled the first one's room.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test/conformance/scenarios/rules.txt`.
