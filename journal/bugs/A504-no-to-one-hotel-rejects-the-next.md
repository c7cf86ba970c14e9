# A504: a no to one hotel rejects the next

Status: fixed.

A model tester found it. After a no to the Inn at 300, a yes to the Harbour at 300 was WITHHELD.

**Cause.** LangGraph replays the first no, and A412's fix applied it to the thread's later question.

**Fix.** A guard's no rejects only the step's other questions. Its own thread is given that answer at every run anyway.

Tests: `test_a_yes_is_carried_out_after` in sdk/python/tests/test_guarded_nodes.py.
