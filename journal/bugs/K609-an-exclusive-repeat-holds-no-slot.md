# K609: an exclusive repeat holds no slot

Status: fixed.

A model tester found it on real nodes. An exclusive call is handed a booking that was made without `exclusive`. Another task then gets the slot.

**Cause.** Only a grant asks an account for a slot.

**Fix.** From level 6, such a call asks for the effect's slot, and the effect then holds it. If another task has it, the call is CONFLICT. A refusal in every case would have stopped each retry after a deployment.

**Test.** `TestAnExclusiveRepeatTakesItsSlot`, and `test/finds/clients/exclusive_repeat_holds_no_slot.py`.
