# A717: a retry refunds what a lower charge gave back

Status: limit. The money is right, and the step is refused as UNMET.

A model tester found it on real nodes. A refund of 80 from a hold of 300 was CONFLICT, and the step replaced the hold with a charge of 220. It was UNMET, and its retry made the refund too, which left 140.

**Cause.** The refusal was not on record, so the retry's refund was judged on the new charge.

**Fix.** The call book has refusals, so each retry gets the same CONFLICT, and 220 stays paid.

**What is left.** The step stays UNMET in every SDK. A charge of 220 may be the refund, or a cheaper room that is still owed its 80, and to guess was [A705](../A705-a-spare-hold-passes-for-a-refund.md). A step that means the first sets `allow_undone`.

**Test.** `aRetryDoesNotRefundWhatALowerChargeLeftOut` in client. `test/finds/new-approvals/lower_sale_mends_no_refund_of_a_hold.py` shows the refusal.
