#!/usr/bin/env python3
"""A Stripe sale is a charge of 300.00 and an `add` of 100.00. A dispute over the 100.00 is lost, and recorded.
The sale is then cancelled, which refunds the 300.00.

Right: the entries add up to Stripe's 0. In the control the 100.00 is refunded by hand, with no dispute."""

from lib.rig import CONTROL, main
from lib.cards import Card
from lib.shop import card


def scenario(rig):
    stripe = Card(rig)
    token, _ = stripe.worker.must("trip", "pay", card("charge", 300_00), card("add", 100_00, key="night-4"))
    if CONTROL:
        stripe.bank.refund({"payment_intent": "pi_2"})
    else:
        stripe.bank.lose_dispute("pi_2")
    stripe.deliver()
    stripe.worker.run("trip", "undo", {"cancel": token})
    stripe.deliver()
    if stripe.recorded() != stripe.paid():
        return f"the ledger has {stripe.recorded()}, and Stripe has {stripe.paid()}; listed: {len(rig.listed('trip'))}"


main(scenario)
