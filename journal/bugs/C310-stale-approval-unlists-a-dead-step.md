# C310: a refused Begin takes a dead step off the list

Status: fixed.

A tester (a model) found it in b9761348. An old approval is delivered again, and its `Begin` is STALE. A dead step's room is no longer listed. With `takeover` it also fences a healthy attempt in mid-call (`--live`). That breaks the promises C16, C109.

**Cause.** `approval.go:145` begins an attempt before it looks the approval up, and then releases it.

Test: `test/finds/core/stale_approval_unlists_a_dead_step.py`.

**Fix.** The id is looked up before any attempt begins.

**Test.** `approved_terms.txt` among the ledger's scenarios.
