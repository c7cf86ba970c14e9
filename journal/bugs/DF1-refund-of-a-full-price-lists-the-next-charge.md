# DF1: a refund of a charge for the full price lists the next charge

Status: fixed.

A model found it in 1 of 5,000 generated trips (292490003150), which had no fault. A refunded charge was replaced by one for the full price, which had a refund too, and was replaced again. The last charge was listed as REFUND_UNCLEAR.

**Cause.** With no purposes stated, a fall from above the price less earlier refunds was taken for the possible capture of a hold. But this charge was above that only by those refunds.

**Fix.** A fall from exactly the price of the needs is a refund, as it is on a first charge.

**Test.** The last transcript of `unstated.txt` among the ledger's scenarios.
