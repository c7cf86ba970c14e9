# C302: an old answer settles a second cancellation

Status: open.

A tester (a model) found it in b9761348. A refund fails, and a step cancels again. A paused worker's CANCELLED of the first try then ends the second, which never goes out. The bank has 300, the ledger 0, the step finishes, and nothing is listed. A late copy of a `Settle` does the same. That breaks the promises C19, C70, C84, C95.

**Cause.** `settle.go:166` takes any CANCELLED, and a chore's id does not say which cancellation it is for.

Test: `test/finds/core/old_answer_settles_a_second_cancel.py`.
