# C512: a refund comes off twice behind 32 payments

Status: fixed.

A model tester found it on real nodes. Both halves of a split took 20 off.

**Cause.** The search for the other half stopped after 32 holders.

**Fix.** It passes the claims that carry no refund. So do two searches like it.

**Test.** `TestARefundComesOffOneHalfBehindManyOtherPayments`.
