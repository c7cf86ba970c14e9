# O612: a reconciled charge disowns the refund that it took off

Status: fixed.

A model tester found it. A charge of 370 was imported for a room of 450, after a refund of 80. A step that asked for that refund was told to use a new key, which would pay it twice.

**Cause.** An import names no earlier sale, and was never taken to have counted a refund.

**Fix.** The receipt is handed out if the imported sale carries the refund on, and was not charged in full.

**Tests.** `TestAnImportedChargeKeepsTheKeyOfARefundThatItTookOff` and `test/finds/operator/reconciled_charge_disowns_the_refund_it_took_off.py`.
