# K312: approval pays a changed amount (Temporal)

Status: open. Found by a model tester.

An activity's charge raises `Pause` in its guard to ask about 300. The price becomes 900, and the yes pays 900. The script uses `ActivityEnvironment`, as the manual does.

**Cause.** `Approval.ask` in `_adapter/approval.py` stores no calls, so the ledger has no terms to compare.

**Script.** `test/finds/clients/temporal_approval_pays_a_changed_amount.py`
