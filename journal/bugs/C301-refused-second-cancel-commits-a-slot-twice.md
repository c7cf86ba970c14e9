# C301: a slot gets two committed effects

Status: open.

A tester (a model) found it in b9761348. A worker dies. Its retry cancels the FOUND room and books another. That cancellation is reported as failed, and a second one is refused. The DUPLICATE turns FOUND, and an adoption or a close (`--close`) commits it beside the other room. That breaks the promises C2, C70.

**Cause.** `outcome.go:31` keeps a refused second cancellation from ending in COMMITTED, but not in FOUND.

Test: `test/finds/core/refused_second_cancel_commits_a_slot_twice.py`.
