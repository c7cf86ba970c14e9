# T9: tool timeout hides a made booking

Status: open.

An independent tester (a model) found it in d979f05. After a Vercel tool's timeout the model hears only of the timeout, books again, and finishes with two rooms.

The cause, as the tester read it there: the wait for the check is aborted with the call. No fix has been tried yet.

Test: `test/known/run.py T9`.
