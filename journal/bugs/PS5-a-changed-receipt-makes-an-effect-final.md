# PS5: a changed receipt makes a pending effect final

Status: fixed.

A check returned the bare record of a room that was still on request. The record had a new timestamp, so the room counted as confirmed, and could be charged for.

**Fix.** Only `Finding("confirmed", receipt)` makes a pending effect final. Anything else that exists stays pending, and the worker logs what to return.

Test: `test_only_a_verdict_makes_a_pending_effect_final` in `sdk/python/tests/test_unclear.py`.
