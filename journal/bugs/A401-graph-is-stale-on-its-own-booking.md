# A401: a graph that fails after a yes is stale on its own booking

Status: fixed.

A model tester found it. A graph interrupts, gets its yes, books a room and fails once. At every resume of that thread, its paying node is STALE on that room. So is a capture of its own hold, or a charge after its own swap. That breaks K98, K100. 0.7.0 does not have it.

**Cause.** `recall` in `langgraph/_memory.py` takes the question up again, and `carry_on` holds every call that no model makes to the question's view. That lacks what earlier tries did under the same yes.

**Fix.** A resumed run's view has the earlier tries under the same answer.

Test: `test/finds/new-approvals/graph_is_stale_on_its_own_booking.py`.
