# journal/bugs/C515: a follow-up's claim_id is granted on another sale

Status: fixed.

A model tester found it on real nodes. A refund's id came back for another customer's charge, and was told that it was granted.

**Cause.** Only its terms and amount were compared.

**Fix.** Its sale is compared too.

**Test.** `TestAFollowUpsClaimIDCannotMoveToAnotherSale`.
