# E11: a field of a graph's state that is a set is left out of the request

Status: fixed.

A tester (a model) found it in 0.3.0. Two guests were told "booked" with one seat.

What is injected and cannot be stored was dropped, since it may be a database client. A field of the state is never dropped now, and an injected set is stored as a sorted list.
A retry across the upgrade differs once, since the older SDK stored no such field.

Test: `test_a_field_of_the_graphs_state_is_never_left_out` in `sdk/python/tests/test_values.py`.
