# R716: a declined card is handed another's charge

Status: open. It came too late for a fix to be tried.

A model tester found it on real nodes. A swap to a Visa was declined. The step added a night, paid with an Amex, changed its room and failed. The retry's Visa was handed the Amex's charge, and the third attempt made everything again.

**Cause.** A priced call repeats a booked one at any price. The two cards can be told apart only if both were priced on the same needs, which the night had changed.

**Left to try.** Price each retraced call on the needs that its booked one had, and compare the requests.

**Test.** `test/finds/new-rules/declined_card_is_handed_anothers_charge.py`.
