# PS2: `keep` drops a second, different call

Status: fixed.

A model tester found it. One attempt sent two mails in one slot with `if_differs="keep"`. The second was handed the first one's receipt, and the step finished with nothing listed.

**Fix.** In plain code one effect answers one call of an attempt, and a second, different call is `Differs`. That also holds for `keep_or_swap`, for a batch, and for a retry that asks in the other order.

Tests: `sdk/python/tests/test_keep.py`.
