# O301: reconcile takes a second passenger for the first

Status: fixed.

A tester (a model) found it. After a restore, a line with no token has the booking reference and fare of another passenger's seat from before `--since`. It names its own step and subject, yet counts as a match, with exit 0. The retry books the seat again.

**Cause.** `judgePair` in `internal/tools/reconcile/verdicts.go` doubts an old call only if the line has a token, and never compares the task, step or intent.

**Fix.** A line that fits only by id, and names another task, step or intent, is ambiguous.

**Test.** `TestVerdicts`.

Script: `test/finds/operator/reconcile_takes_a_second_passenger_for_the_first.py`.
