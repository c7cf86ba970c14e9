# P201: a retried node pays under a stale approval

Status: fixed.

A model tester found it. A graph asked to charge 300, and the room became one of 900. The first try was Stale, and the node's retry charged 900.

**Cause.** A Stale moved the attempt's view, and LangGraph hands the stored yes to each retry.

**Fix.** In a resumed run, calls that no model makes keep the pause's view.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `RetriedNode`.
