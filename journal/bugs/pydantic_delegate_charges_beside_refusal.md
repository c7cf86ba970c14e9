# pydantic_delegate_charges_beside_refusal

Status: fixed.

An independent tester (a model) found it in d979f05. A Pydantic AI delegate charged beside a refused booking.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_sub_agents_failure_stops_the_charge_that_follows` in `sdk/python/tests/test_pydantic_ai.py`.
