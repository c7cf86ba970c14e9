# R603: a later step's hold takes a refund back

Status: open.

A model tester found it on real nodes. One step cancels a charge with a refund of 20, and finishes. The next holds with no needs, and its capture for the same room is granted 300.

**Cause.** Refunds are carried over when a hold is granted, and `waivedFor` goes by the hold's needs. Taking such a hold to be for any booking took the refund off a flight (R608). Deciding at the capture is left to try.

**Test.** `test/finds/new-rules/hold_in_a_later_step_takes_a_refund_back.py`.
