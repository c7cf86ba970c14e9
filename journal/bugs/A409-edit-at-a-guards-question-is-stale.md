# A409: a person who lowers an amount at a guard's interrupt makes the thread stale for ever

Status: open.

A model tester found it. A node's charge interrupts in its guard. The person lowers 300 to 250 with `Command(resume=True, update=...)`. Every resume is STALE, and none asks again. That breaks K91, K98. 0.7.0 does not have it.

**Cause.** A guard's call is stored with no id, and `approvedTerms` in `ledger/approved_terms.go` has no way to mark that as edited. LangGraph hands the old answer to each resume.

Test: `test/finds/new-approvals/edit_at_a_guards_question_is_stale.py`.
