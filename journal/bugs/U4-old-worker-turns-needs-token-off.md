# U4: old worker turns needs_token off

Status: fixed.

An independent tester (a model) found it in d979f05. An old worker's `set_provider` cleared `needs_token`, and a check then made a refused charge.

This is [a shared cause](causes.md#provider-settings). The old worker's call is now CONFLICT, so the tester's script ends there and gives no verdict.
That costs such a worker its start until it is upgraded. Leaving the setting alone and answering it would be kinder.

Test: `TestEveryWeakeningNeedsTheCurrentVersion` in `internal/server/directory`.
