# E42: a local activity is ranked by its worker's clock

Status: fixed.

A tester (a model) found it in 0.4.0. One try on a worker that was an hour fast fenced every later try of its step for an hour.

Temporal stamps a local activity with its worker's time, not the server's. Such a try now has no rank, and so takes no step over: it waits for an earlier try's lease or deadline.

Test: `test_a_local_activity_on_a_worker_whose_clock_is_fast_does_not_lock_its_step`.
