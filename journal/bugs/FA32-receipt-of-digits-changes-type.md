# FA32: receipt of digits changes type

Status: fixed.

An independent tester (a model) found it in d979f05. A receipt typed into the console came back as a number.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `test/console/honest.test.js`.
