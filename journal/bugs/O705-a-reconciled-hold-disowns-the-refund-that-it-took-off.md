# O705: a reconciled hold disowns the refund that it took off

Status: fixed.

A model tester found it on real nodes. O612 again, for a hold and its capture, or once the room had got cheaper. A step that asked for the old refund was told to use a new key.

**Cause.** The fix of O612 compared the sale's first part with the present price.

**Fix.** It compares the last capture, or else the charge. A hold with no capture counts, and so does a sale whose total and refunds come to the present price.

**Test.** `TestAnImportKeepsTheKeyOfARefundThatItTookOffInAnyWay` and `test/finds/operator/reconciled_hold_disowns_the_refund_it_took_off.py`.
