# P35: a run that was cut off stays current

Status: fixed.

A developer (a model) found it when two Python test files ran in another order. After a signal handler had raised at the edge of `ledger.run`, its attempt stayed the thread's current one,
and the tasks of later generators were refused as ambiguous. `run` now forgets its block whatever was cut off.

Test: `test_a_time_limit_anywhere_in_a_run_frees_its_step`.
