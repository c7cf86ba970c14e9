# R603: a later step's hold takes a refund back

Status: fixed.

A model tester found it on real nodes. One step cancels a charge with a refund of 20, and finishes. The next holds with no needs, and its capture for the same room is granted 300.

**Cause.** Refunds are carried over when a hold is granted, and `waivedFor` goes by the hold's needs. Taking such a hold to be for any booking took the refund off a flight (R608).

**Fix.** From level 6, the first capture that needs the room takes the refund over, and its sale passes it on. A hold that has taken no money and carries no refunds no longer hides the cancelled charge from a later one.

**Test.** `waived_refunds.txt` among the ledger's scenarios, and `test/finds/new-rules/hold_in_a_later_step_takes_a_refund_back.py`.
