# O307: bar before frees a slot whose line it has

Status: fixed.

A tester (a model) found it. A line has the task, step and amount of a charge in doubt, and its token with hyphens. `--bar-before` bars the charge, and then fails to import the line, with exit 1. The retry is granted a second charge.

**Cause.** `unplacedLines` in `internal/tools/reconcile/unsent.go` takes any line with a token that is to be imported for another call's, before that import is tried.

**Fix.** Tokens are read in groups. A line that cannot be read as an import, or whose token is not its task's, bars nothing of that task.

**Test.** `TestVerdicts`.

Script: `test/finds/operator/bar_before_frees_a_slot_whose_line_it_has.py`.
