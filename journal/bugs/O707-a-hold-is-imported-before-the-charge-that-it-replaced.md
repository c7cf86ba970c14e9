# O707: a hold is imported before the charge that it replaced

Status: fixed.

A model tester found it on real nodes. No run of `reconcile` recorded the cancelled charge or its refund, and the hold was DISPUTED. So it was for a cancelled stay whose nights an extension had taken.

**Cause.** A sale with no needs, and the follow-ups of a sale that the ledger has, came before every undone sale with needs.

**Fix.** Both wait for the undone sales of their kind.

**Test.** `TestAnUndoneSaleIsRecordedBeforeWhatTookItsSlot` and `test/finds/operator/reconcile_imports_a_hold_before_the_charge_it_replaced.py`.
