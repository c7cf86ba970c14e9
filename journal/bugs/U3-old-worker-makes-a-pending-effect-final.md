# U3: old worker makes a pending effect final

Status: fixed.

An independent tester (a model) found it in d979f05. A worker of 0.1.0 confirmed a pending swap, so the old room was cancelled for one that could still fail.

**Cause.** It is handed the check of a pending effect, and cannot answer "pending".

**Fix.** While a worker that sets `heeds_search_only` has polled in the last ten minutes, the EXISTS of any other leaves a pending effect pending. So it does for 2 s after a change of owner.

Never believing such a worker would break workers of the bare API, whose polls look the same. So a provider with only workers of 0.1.0 still confirms: its check must be upgraded along with the tool that says "pending".

**Cost.** In a mixed fleet a confirmation waits until a newer worker gets the check.

Test: `TestAWorkerThatMayNotKnowPendingConfirmsNothingWhileAnotherDoes`.
