# K609: an exclusive repeat holds no slot

Status: open. No fix has been tried.

A model tester found it on real nodes. An exclusive call is handed a booking that was made without `exclusive`. Another task then gets the slot.

**Cause.** Only a grant asks an account for a slot.

**Test.** `test/finds/clients/exclusive_repeat_holds_no_slot.py`.
