# XM11: a second call for a slot is dropped

Status: fixed.

A model tester found it. Ann's and Bob's payments shared a slot, and `Differs` was caught. The step finished without Bob after a retry in the other order, an `add`, a capture, or under a model.

**Cause.** Any later success in the slot made the failure good, and the Python SDK kept whatever a refusal had shown.

**Fix.** If one attempt asked for both, only an explicit keep or a follow-up of the refused amount makes the second good. That needs level 8. Python no longer keeps an effect unasked once it has answered another call, or for a model's second charge. A model's second booking still counts as a second choice.

**Test.** The scenarios in `second_calls.txt`, and two tests in `test_made_good.py`.
