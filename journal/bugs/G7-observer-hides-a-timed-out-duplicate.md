# G7: observer hides a timed-out duplicate

Status: fixed.

An independent tester (a model) found it in d979f05. An observer took a call that timed out for unsent, and called its duplicate granted.

This is one instance of [a shared cause](causes.md#observers-kept-apart), which has the fix.

Test: `test_a_call_that_fails_with_its_token_unread_is_listed` in `sdk/python/tests/test_observe_only.py`.
