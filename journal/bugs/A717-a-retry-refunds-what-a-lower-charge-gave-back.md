# A717: a retry refunds what a lower charge gave back

Status: open in Python.

A model tester found it on real nodes. A refund of 80 from a hold of 300 was CONFLICT, and the step replaced the hold with a charge of 220. It was UNMET, and its retry made the refund too.

**Cause.** No new sale corrects a refund in Python, and after A705 none corrected that of a hold in TypeScript or Go.

**Attempt.** That part of A705 is undone, which mends TypeScript and Go. Python has no such rule, and none was built for it.

**Test.** The tests of K701. For Python, `test/finds/new-approvals/lower_sale_mends_no_refund_of_a_hold.py` shows it.
