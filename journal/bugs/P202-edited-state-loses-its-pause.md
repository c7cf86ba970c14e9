# P202: an edit of a graph's state loses its pause

Status: fixed.

A model tester found it. After `update_state` at a breakpoint, the resume charged 900 for an approved 300.

**Cause.** The pause was sought only at the newest checkpoint.

**Fix.** It is sought among that checkpoint's ancestors. With none, the run has the step's oldest view.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `EditedBreakpoint`.
