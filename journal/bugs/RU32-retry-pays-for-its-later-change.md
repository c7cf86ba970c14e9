# RU32: a retry's first payment is for the change that its step made afterwards

Status: fixed.

A tester (a model) found it, by [comparing retries with crash-free runs](../model.md#retries-against-crash-free-runs). A step pays with `cancel_on_loss`, and then changes its own room, which cancels that charge.
Its retry finds the slot empty, and pays the price of what stands. A crash-free run would end unpaid and listed, or with the step's second payment. That second payment now differs, and so is kept or refused. Nothing is listed.

**Cause.** There is no standing charge to hand over. Refusing the call would stop such a step for ever, which was [RU28](RU28-retry-drifts-over-a-handed-charge.md).

**Fix.** The step's [call book](../call-book.md) gives the retry its first answer.

Tests: its transcript in `retrace.txt`, and `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
