# TG6: a refund made a second charge good

Status: fixed.

A model tester found it in all three SDKs. A step charged 100, was refused a second charge of 250 as `Differs`, refunded 30, and finished.
The refund counted as a later success in that slot. So did a repeat of the first charge, once the refund had become the sale's last part.

**Fix.** An effect that has answered another call is known by its sale. No repeat, refund or release makes the second call good. An addition does: refusing that broke the manual's way to pay the rest of a dearer room. It is in the SDKs, since only they know which calls were this attempt's.

**Test.** `noRefundOrRepeatMakesASecondChargeGood` in client, and its twins in `test_keep.py` and `approvals.test.ts`.

**A wider cure,** 8b755474, had the ledger take no refund for any failed call. By its code that also refuses a refund which corrects one whose key was taken, so it was taken out.
