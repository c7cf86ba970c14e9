# RU19: turn does not add up follow ups

Status: fixed.

An independent tester (a model) found it. A turn's dry run does not add up follow-ups. Of refunds of 80 and 250 from 300, the first is sent and the second refused.

**Cause.** Each follow-up is judged against the sale as it stands before the turn.

It also took its sale's slot from the later calls, and counted against no budget unless it named one.

Test: `turn_money.txt` among the ledger's scenarios.
