# FA18: proxy repeats an amendment

Status: fixed.

An independent tester (a model) found it in d979f05. The repeat of an amendment in doubt was offered as a further one.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test/mcp/changes_test.go`.
