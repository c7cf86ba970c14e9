# K323: add takes the fee again (Stripe)

Status: fixed. Found by a model tester.

A Stripe charge has an `application_fee_amount` of 45.00. An `add` asks for that fee again. Shown in Python at the project's mock; TypeScript has the same line.

**Cause.** `planned` in `stripe/_calls.py` and `stripe/calls.ts` copies all the first payment's parameters.

**Fix.** An `add` leaves out the fee and a fixed transfer. `test_an_addition_is_paid_and_has_no_second_fee` and its TypeScript twin show it.

**Script.** `test/finds/clients/stripe_add_takes_the_fee_again.py`
