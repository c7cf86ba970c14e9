# K312: approval pays a changed amount (Temporal)

Status: fixed. Found by a model tester.

An activity's charge raises `Pause` in its guard to ask about 300. The price becomes 900, and the yes pays 900. The script uses `ActivityEnvironment`, as the manual does.

**Cause.** `Approval.ask` in `_adapter/approval.py` stores no calls, so the ledger has no terms to compare.

**Script.** `test/finds/clients/temporal_approval_pays_a_changed_amount.py`

**Fix.** Every pause stores the calls whose guards asked, and the ledger holds a claim of that slot to them.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `PlainCode`. Temporal's pause goes through the same function.
