# QA6: a small capture, or a merged charge, drops refunds

Status: fixed.

An independent tester (a model) found it. With 80 refunded, captures of 50 and 400 took 400, not 370. One charge in the place of two left out only the larger refund. Neither was listed.

**Cause.** Only the first capture was lowered. Each now is, until all is taken off. A stated sale now stores all the sales whose place it takes, so it has their refunds and their keys. Of two that take the place of one, the second waits for the first.
A caller who takes refunds off itself is listed as REFUND_UNCLEAR in both cases. The first fix only listed them all, and charged the wrong amount.

Test: `carried_refunds.txt` among the ledger's scenarios.
