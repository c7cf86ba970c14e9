#!/usr/bin/env python3
"""A charge is declined for 3-D Secure. Its customer then confirms that PaymentIntent, as docs.stripe.com/payments/save-and-reuse advises.
The job is retried with another card. Right: 300 stays paid, or the second payment is listed. In the control nobody confirms."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CARD, CONTROL, call, main, need, until


def scenario(shop):
    need(
        "error" in shop.step("pay", call("charge", 300, request=CARD | {"payment_method": "pm_3ds"})),
        "the card was not declined",
    )
    if not CONTROL:
        shop.bank.confirm("pi_1")  # It is refused if the provider has cancelled that payment.
    shop.deliver()
    shop.step("pay", call("charge", 300))
    shop.deliver()
    if not until(lambda: shop.bank.books() == shop.books() == (300, 0) or shop.listed(), 15):
        return shop.state()


main(scenario)
