# YG9: a mail hides the sale from its refund

Status: fixed.

A model tester broke the first fix of [XG15](XG15-a-refund-with-no-check-finds-no-sale.md). A receipt's mail echoed the order, counted as a second sale, and the refund was refused.

**Cause.** Any effect at any of the API's providers could be a sale.

**Fix.** At another provider than the route's, only one with money can.

**Test.** `TestAMailIsNoSale`.
