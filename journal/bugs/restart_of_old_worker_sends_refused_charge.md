# restart_of_old_worker_sends_refused_charge

Status: fixed.

An independent tester (a model) found it in d979f05. An old worker's restart cleared `needs_token`, and a check then sent a refused charge.

This is one instance of [a shared cause](causes.md#provider-settings), which has the fix.

Test: `TestEveryWeakeningNeedsTheCurrentVersion` in `internal/server/directory/providers_test.go`.
