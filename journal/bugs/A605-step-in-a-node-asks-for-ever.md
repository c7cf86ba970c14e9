# A605: a step within a node asks for ever

Status: fixed.

A model tester found it. A node ran a subgraph as a step, and its second guard took no yes. Nor did one whose yes had the same update as the first.

**Cause.** A502's fix took an answer that the first guard had used for a stray one, and then waited for a new Command, which a node never sees.

**Fix.** Only an answer that nobody has taken counts as stray, and never within a node. There, K703 keeps it from the next resume.

**Test.** `test_a_second_guard_takes_its_own_yes`.
