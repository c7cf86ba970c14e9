# E36: an approved retry is stale over its own change

Status: fixed.

A tester (a model) found it in 0.4.0. Under Temporal, an approved activity swapped a room and failed once. Its retry was refused for good, so the room stayed unpaid.

Every try resumed the view of the pause, which lacks the work of earlier tries. Each try now journals its view, and the same job's next resumes that. It costs one write a try.

Test: `test_the_retry_of_an_approved_activity_is_not_stale_over_its_own_change`.
