# N601: a charge in a later step takes a refund back

Status: fixed.

A model tester left it as a lead, and it showed on the rules alone. After a refund of 20, one step cancelled the charge and finished. The next paid 300 for the same room.

**Cause.** Only a charge that was still wanted passed its refunds on.

**Fix.** `waivedFor` also finds a partly refunded one for the same booking. A whole refund is not passed on, since it may have been the way to change cards.

**Test.** `carried_refunds.txt` among the ledger's scenarios.
