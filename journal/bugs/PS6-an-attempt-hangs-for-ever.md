# PS6: an attempt with no deadline keeps its step for ever

Status: fixed.

A tool that hung had its lease renewed until a person fenced it, unless its caller had set `deadline`.

**Fix.** The default is an hour. `math.inf` asks for none.

Test: `test_an_attempt_that_hangs_gives_up_its_step_unless_it_has_asked_for_no_deadline` in `sdk/python/tests/test_patience.py`.
