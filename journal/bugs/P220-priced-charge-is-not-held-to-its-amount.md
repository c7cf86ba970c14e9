# P220: a charge that is priced from its needs is not held to its amount

Status: fixed.

A model tester found it. A total plus a fee was paused at 310, and charged 900.

**Cause.** Such a call was paused with no amount.

**Fix.** The SDK prices it at the pause, and the ledger compares the amount at the claim.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with the shape `priced from needs`.
