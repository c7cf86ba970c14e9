# charge_beside_malformed_booking

Status: fixed.

An independent tester (a model) found it in d979f05. A booking whose arguments were not JSON did not hold back its turn's charge.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_malformed_booking_holds_back_its_charge` in `sdk/python/tests/test_create_agent.py`.
