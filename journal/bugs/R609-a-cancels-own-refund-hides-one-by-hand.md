# R609: a cancel's own refund hides one by hand

Status: fixed.

A model tester found it on real nodes. The ledger had 300, and the bank 220.

**Cause.** The fixes of C610 and R601.

**Fix.** Both are undone.

**Test.** `test/finds/new-rules/own_refund_hides_one_by_hand.py`.
