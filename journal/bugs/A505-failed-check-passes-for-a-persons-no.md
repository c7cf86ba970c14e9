# A505: a guard's failed check passes for a person's no

Status: open.

A model tester found it. A node's guard gets a yes, and then finds the card's balance too low. Once that is mended, every resume is WITHHELD, as rejected by a person. That breaks K21, K98. 320b17fc does not have it.

**Cause.** `declined` in `langgraph/_guards.py` takes any refusal by a guard that has had an answer for a no.

**Script.** `test/finds/new-approvals/failed_check_passes_for_a_persons_no.py`
