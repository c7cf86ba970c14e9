# A409: a person who lowers an amount at a guard's interrupt makes the thread stale for ever

Status: fixed.

A model tester found it. A node's charge interrupts in its guard. The person lowers 300 to 250 with `Command(resume=True, update=...)`. Every resume is STALE, and none asks again. That breaks K91, K98. 0.7.0 does not have it.

**Cause.** A guard's call is stored with no id, and `approvedTerms` in `ledger/approved_terms.go` has no way to mark that as edited. LangGraph hands the old answer to each resume.

**Fix.** After an edit, `langgraph/_guards.py` marks the yes of a stale call as spent, and the guard asks about the new terms. A cheaper call whose guard asks nobody goes at once, as does one after a no.

Tests: sdk/python/tests/test_guarded_nodes.py.
