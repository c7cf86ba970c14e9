# A410: a guard's yes to two nights at 300 books six nights at 900

Status: fixed.

A model tester found it. A guard pauses for two nights at 300. The run with the yes asks for six nights from the same day at 900, and books them. Leaving a charge's subject out does the same. That breaks K18; sdk.md, Approvals. 0.7.0 has it too.

**Cause.** `sameAsk` in `ledger/approved_terms.go` wants equal intents, so an overlapping one is taken for a call that nobody asked about.

**Fix.** `usesAnothersYes` in `ledger/guarded.go` refuses what could have taken the approved call's place, until that call has come back. All three SDKs say whether a claim has passed a guard.

Tests: `test_a_yes_pays_for_no_other_slot` of `test_approvals.py` in sdk/python/tests, `aGuardsYesBooksNothingInItsCallsPlace` in client/, and TypeScript's `approvals.test.ts`.
