# AD3: a model cancels another step's booking

Status: fixed.

A model tester found it. A model called `cancel_effect` with the token of a room that an earlier request had booked, and the room was cancelled.

**Fix.** The tool undoes only its own step's effects, and those that have lost their needs. `cancel_any_effect` is for a step whose job is to cancel.

Test: `test_a_model_cancels_another_steps_room_only_if_it_may` in sdk/python/tests/test_create_agent.py.
