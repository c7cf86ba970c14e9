# A502: a guarded node after a yes is stale at every resume

Status: open.

A model tester found it. A node's guard gets a yes, and its room is booked. The next node pays, with a guard that only checks a limit, and fails once. Every resume is STALE. So is plain code whose retry keeps the approved room. That breaks K98, K100, K16. 320b17fc does not have it.

**Cause.** `cameBack` in `ledger/guarded.go` knows only of the live attempt, so `usesAnothersYes` waits for a call that an earlier try has made.

**Script.** `test/finds/new-approvals/guarded_node_after_a_yes_is_stale.py`
