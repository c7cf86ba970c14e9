# resume_charges_for_shortened_stay

Status: fixed.

An independent tester (a model) found it in d979f05. A resumed run paid the old price of a stay that had been shortened.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_an_approval_is_asked_again_if_what_it_needs_has_changed` in `sdk/python/tests/test_agents.py`.
