# K328: cancelled hold makes its capture good

Status: fixed. Found by a model tester.

A step's capture is declined, so it cancels the hold and apologises. It finishes for good with its room unpaid, and nothing is listed. Shown in Python; the other SDKs have the same rule.

**Cause.** `_Recorder.ended` in `_tool_call.py` lets the end of a sale make any failed follow-up good. That suits a refund, but not a capture.

**Script.** `test/finds/clients/cancelled_hold_makes_its_capture_good.py`

**Fix.** The ledger excuses the capture only once the hold's bookings have gone too.

**Test.** `test_a_cancelled_hold_excuses_no_capture_while_its_room_stands` in `sdk/python/tests/test_slips.py`.
