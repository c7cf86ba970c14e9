# U608: a pending line locks a final charge out

Status: fixed.

A model tester found it on real nodes. A statement has one try of a payment as pending, and another as final. The final one was refused. Once the first had failed, the retry charged again. It came with the fix of O610.

**Cause.** Sales were imported in the file's order.

**Fix.** A pending sale of the same task and kind as a final one is imported only once no other fix succeeds.

**Test.** `TestAFinalSaleTakesItsSlotBeforeAPendingOne` and `test/finds/new-limits/pending_line_locks_a_final_charge_out.py`.
