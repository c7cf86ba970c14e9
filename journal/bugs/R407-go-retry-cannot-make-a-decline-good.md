# R407: Go retry cannot make a decline good

Status: open.

A model tester found it. A step's swap for the Savoy is declined, so it takes the Inn, adds a night and fails. In Go every retry is UNMET, and nothing is listed. That breaks C18, C102. 0.7.0 has it too.

**Cause.** Not traced. The Inn that is handed over does not make the decline good. Python and TypeScript finish, which points to `performed` in client/outcomes.go.

Test: `test/finds/new-rules/go_retry_cannot_make_a_decline_good.py`.
