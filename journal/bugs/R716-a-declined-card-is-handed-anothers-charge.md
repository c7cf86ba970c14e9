# R716: a declined card is handed another's charge

Status: fixed.

A model tester found it on real nodes. A swap to a Visa was declined. The step added a night, paid with an Amex, changed its room and failed. The retry's Visa was handed the Amex's charge, and the third attempt made everything again.

**Cause.** A priced call repeats a booked one at any price. The two cards can be told apart only if both were priced on the same needs, which the night had changed.

**Fix.** A retry's priced call is shown the needs that it had the first time, and must then be equal. See [the call book](../call-book.md#equal-calls-get-equal-answers).

**Test.** R716 in `declined_totals.txt`, and the exhaustive check.
