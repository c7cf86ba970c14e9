# QA6: a small capture, or a merged charge, drops refunds

Status: fixed.

An independent tester (a model) found it. With 80 refunded, captures of 50 and 400 took 400, not 370. One charge in the place of two left out only the larger refund. Neither was listed.

**Cause.** Only the first capture was lowered. Each now is, until all is taken off. A sale still carries on the refunds of only one other, so a merge, or a split whose parts are under way together, is listed as REFUND_UNCLEAR. Adding them up would need a stored list of sources, for their keys.

Test: `carried_refunds.txt` among the ledger's scenarios.
