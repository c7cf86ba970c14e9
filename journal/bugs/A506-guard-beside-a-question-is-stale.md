# A506: a guarded call beside a question is stale

Status: limit. Some of it is fixed.

A model tester found it. A flight of 200, whose guard only checks a limit, came before the approved room of 900 in each run with a yes, and was STALE.

**Cause.** A410's fix refused a guarded call of any kind until the approved one had come.

**Fix.** A cheaper call of another kind goes. One of the same kind, or no cheaper, is still STALE if it comes first. The ledger sees the same in a run that has chosen it in the approved call's place, and paying that is worse. Such code must make the approved call first.

Tests: "a cheaper call of another kind may overtake the approved one" in `approvals.test.ts`.

**No cure is left.** Up to that claim, a run that will make the approved call next sends what a run that never will sends. Waiting for the approved call helps only parallel code,
and there it would also let through each guard that [passes on the other's yes](A502-guarded-node-after-a-yes-is-stale.md). That was not built.
`test/finds/admitted/two_guards_share_one_approval.py A506` shows what is left.

**Attempt.** Granting any guarded call of another kind that states its amount was tried. A yes then pays for a call that nobody was asked about: `TestAYesToADiscountPaysNoFlight` and `TestAYesGivesNoMoreMoneyBack` fail. It was not kept.
