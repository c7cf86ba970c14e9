# charge_beside_kept_hotel

Status: fixed.

An independent tester (a model) found it in d979f05. A retry was handed its cheaper room, and paid for the dearer one that it had asked for.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_charge_does_not_go_beside_a_booking_that_is_kept_in_place_of_another` in `sdk/python/tests/test_agents.py`.
