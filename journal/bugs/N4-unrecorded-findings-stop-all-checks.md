# N4: unrecorded findings stop all checks

Status: open.

An independent tester (a model) found it in d979f05. Findings that cannot be recorded use up a provider's `max_checks`.

The cause, as the tester read it there: the worker keeps such batches alive. No fix has been tried yet.

Test: `test/known/run.py N4`.
