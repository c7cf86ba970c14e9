# K703: a rerun gives an old yes to the next guard

Status: fixed.

A model tester found it on real nodes. A room got `Command(resume=True)`, and its node paused for a flight. The graph was run with `None`, and booked the flight.

**Cause.** An answer that names no interrupt stays in its checkpoint after it is used. The adapter took it for a new one.

**Fix.** A pause notes whether its checkpoint already has such an answer. If so, its guards take one only in a run whose outermost graph has a new `Command`. That also holds for a step within a node.

**Cost.** If a run with the second yes fails before the guard takes it, a retry with `None` asks again.

**Test.** `test_a_run_with_no_answer_gives_an_old_yes_to_no_guard`.
