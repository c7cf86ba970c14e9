# A410: a guard's yes to two nights at 300 books six nights at 900

Status: open.

A model tester found it. A guard pauses for two nights at 300. The run with the yes asks for six nights from the same day at 900, and books them. Leaving a charge's subject out does the same. That breaks K18; sdk.md, Approvals. 0.7.0 has it too.

**Cause.** `sameAsk` in `ledger/approved_terms.go` wants equal intents, so an overlapping one is taken for a call that nobody asked about.

Test: `test/finds/new-approvals/yes_books_a_longer_stay_at_any_price.py`.
