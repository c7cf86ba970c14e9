# A505: a failed check passes for a person's no

Status: fixed.

A model tester found it. A guard got a yes and then found the balance too low. Every later resume was WITHHELD.

**Cause.** A412's fix took the refusal for a final no.

**Fix.** That of A504.

Tests: `test_a_yes_is_carried_out_after` in sdk/python/tests/test_guarded_nodes.py.
