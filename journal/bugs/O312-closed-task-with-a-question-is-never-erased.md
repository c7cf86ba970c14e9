# O312: closed task with a question is never erased

Status: fixed.

A tester (a model) found it. A task is closed while a step waits for a person's answer. It is settled and unlisted, but the namespace's period never erases it.

**Cause.** `lastChange` in `internal/server/ledger/idle.go` counts a paused turn even in a closed task, where nobody can answer it.

**Fix.** A question keeps only an open task.

**Test.** `TestWhenAPeriodOfThirtyDaysClosesATask`.

Script: `test/finds/operator/closed_task_with_a_question_is_never_erased.py`.
