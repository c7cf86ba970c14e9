# MO2: a step of one call is handed another call's receipt

Status: fixed.

A model tester found it. A step had paid 300 and finished. It came again for 450, and was handed the receipt for 300.

**Cause.** A Begin at a finished step never looked at the claim that it brought.

**Fix.** From level 7 that claim is compared with what the step made or was handed. Another call is DIFFERS, unless it has `keep` and the same slot. TA2 has what this missed.

**Test.** `finished_call.txt` among the ledger's scenarios.
