# A506: a guarded call beside a question is stale at every yes

Status: open.

A model tester found it. A step books a flight and a room in parallel. The room's guard pauses, and the flight's only checks a limit. In the run with the yes the flight comes first, and is STALE. Asking again repeats it all. turns.md now states the rule. That breaks K18, K21. 320b17fc does not have it.

**Cause.** `usesAnothersYes` in `ledger/guarded.go` refuses a guarded call of any kind until the approved one has come back, even while that is in its guard.

**Script.** `test/finds/new-approvals/guard_beside_a_question_is_stale.py`
