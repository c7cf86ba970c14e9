# A502: a guarded call after a yes is stale at every retry

Status: limit. It is fixed in LangGraph, and the end of this file says why plain code cannot be.

A model tester found it. An approved room was booked, and the paying node failed once. Its charge, whose guard only checks a limit, was then STALE at every resume.

**Cause.** A410's fix waited for the approved call in each attempt, although an earlier one had made it.

**Fix.** A call that has been committed since its question holds up no other slot.

Tests: `test_a_yes_is_carried_out_after` in sdk/python/tests/test_guarded_nodes.py.

**A later guard passed on a spent yes.** LangGraph knows an answer only by its place in a list. A room's yes went to a flight's guard if it was delivered twice, or if a retry kept the room.
Each pause now stores which slot each question was about. A guard gets only its own answers, and otherwise asks. Cost: guards that run in parallel in one node, and change their order, may ask again.
The tests with an `Agency` in that file show it.

**Why it stays in plain code.** Take a second guard `bool(approval) or pause()`, and another that is `cents < 1000`. Neither runs before the first pause, and both return true under its approval.
The SDK and the ledger see the same in both, and the second must go: refusing it was this bug. `test/finds/admitted/two_guards_share_one_approval.py A502` shows what is left.

**Also considered.** Refuse the second guard's call once, and skip the first guard in the next run, since its call has been made. The second guard would then run with no approval, and show what it is.
But the SDK cannot start that run, because the approval is in the caller's own variables. So every step with a mere limit after a yes would be STALE with no fault. It was not built.
