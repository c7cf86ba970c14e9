# resumed_node_charges_for_cancelled_room

Status: fixed.

An independent tester (a model) found it in d979f05. A resumed graph paid for a room that was cancelled in its pause.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_a_run_does_not_resume_once_a_later_request_has_cancelled_its_booking` in `sdk/python/tests/test_agents.py`.
