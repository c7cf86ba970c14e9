# A506: a guarded call beside a question is stale

Status: fixed.

A model tester found it. A flight of 200, whose guard only checks a limit, came before the approved room of 900 in each run with a yes, and was STALE.

**Cause.** A410's fix refused a guarded call of any kind until the approved one had come.

**Fix.** A cheaper call of another kind goes. One of the same kind, or no cheaper, is still STALE if it comes first. The ledger sees the same in a run that has chosen it in the approved call's place, and paying that is worse. Such code must make the approved call first.

Tests: "a dearer call whose guard only checks a limit may overtake the approved one" in `guards.test.ts`.

**The rest.** A guard now [always calls `ask`](../named-answers.md). One that has not asked is known to be a limit, so its call goes in any order.
Before that, granting any guarded call of another kind was tried, and paid for calls that nobody was asked about.

Test: `test_a_parallel_call_that_overtakes_the_approved_one` in sdk/python/tests/test_ask.py.
