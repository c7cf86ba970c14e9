# K326: moving price passes for an edit (Python)

Status: fixed. Found by a model tester.

A Pydantic AI tool takes its amount from a live quote, and is paused at 300. By the yes the quote is at 900, and still moving. The yes pays 901. If the quote stands still at 900, it is stale.

**Cause.** `Turn.admit` in `_core/turn.py` marks a call as `edited` if its terms differ from those that the adapter worked out a moment before. The ledger does not hold an edited call to its approval.

**Script.** `test/finds/clients/python_moving_price_passes_for_an_edit.py`

**Fix.** A call counts as edited only if its arguments have changed.

**Test.** `test_a_quote_that_keeps_moving_is_no_edit` in `sdk/python/tests/test_approvals.py`.
