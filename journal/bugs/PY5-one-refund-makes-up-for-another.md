# PY5: one refund makes up for another that was declined

Status: fixed, before any release.

A step caught the decline of its refund for one return, refunded another return, and finished. The ledger judges a failure by its slot, and all follow-ups of a payment share one.
The reverse was wrong too: a declined release that then succeeded left nothing standing, so its step could not finish.

**Fix.** The SDK judges a failed follow-up itself. Only a success with the same purpose and key makes it good, or a cancel or a new sale of that intent.

Test: `test_only_its_own_key_makes_a_declined_follow_up_good` in `sdk/python/tests/test_caught_failures.py`.
