# E37: in Python, a charge overtakes its booking's guard

Status: fixed.

A tester (a model) found it in 0.4.0. A retry gathered a charge and a booking with a slow `before`. The booking was refused as Differs, and the charge was made.

It is [T3](T3-retry-pays-while-its-bookings-guard-runs.md), whose fix never reached Python: a call took its place in the order only after its guard. It now holds it from the guard to the claim's answer.
A model's turn takes no such place, since it waits for all its guards anyway. The cost is T3's.

Tests: `test_a_charge_does_not_overtake_the_guard_of_the_hotel_beside_it`, `test_a_guards_own_call_does_not_wait_for_it`.
