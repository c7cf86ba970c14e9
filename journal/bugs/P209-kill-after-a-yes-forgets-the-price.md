# P209: a kill after a yes forgets the approved price

Status: fixed.

A model tester found it. The worker that brought a yes to 300 was killed, and its retry booked at 900.

**Cause.** After a crash the pause was recalled without its calls.

**Fix.** It is recalled whole.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with the fault `dies after the yes`.
