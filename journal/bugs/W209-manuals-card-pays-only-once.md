# W209: the manual's card pays only once

Status: fixed.

A model tester found it on real nodes. An `add` failed, and a replacement refunded the old charge and could not make the new one.

**Cause.** The manual and the travel example named no customer, and the mock let such a card pay again.

**Fix.** Both name the customer, and the mock is as strict as Stripe.

**Test.** `examples/travel/crash_run.py`, whose trips pay again with a saved card.
