# RU24: a refund is taken back under another subject

Status: fixed.

An independent tester (a model) found it. Two subjects' charges had refunds of 40 and 10. One charge under the first subject took their place, left out only the 40, and was not listed.

**Cause.** Refunds pass only within a slot, since another subject may be another payer. The new charge is now REFUND_UNCLEAR once the task does without the other.
A refusal at its grant would stop two guests who each pay anew for one room.

Test: `carried_refunds.txt` among the ledger's scenarios.
