# P204: a late yes pays a rejected call that takes the context

Status: fixed.

A model tester found it. A person rejected a charge whose intent came from the run's context, and a late yes paid it.

**Cause.** A call that could not be planned was left out of its question.

**Fix.** Every waiting call is stored, with or without terms.

**Test.** `test_a_late_yes_pays_nothing_after_a_no` in `sdk/python/tests/test_approvals.py`.
