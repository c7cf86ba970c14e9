#!/usr/bin/env python3
"""A Stripe charge of 300.00 is cancelled, and so refunded. The cardholder's dispute has crossed that refund, and is lost,
so Stripe takes the 300.00 again. Every event is delivered.

Right: the ledger has -300.00, or the sale is listed. In the control a step refunds the 300.00, and cancels nothing."""

from lib.rig import CONTROL, main
from lib.cards import Card
from lib.shop import card


def scenario(rig):
    stripe = Card(rig)
    [token] = stripe.worker.must("trip", "pay", card("charge", 300_00))
    stripe.worker.must("trip", "undo", card("refund", 300_00, key="return-1") if CONTROL else {"cancel": token})
    stripe.deliver()
    stripe.bank.lose_dispute("pi_1")
    stripe.deliver()
    if stripe.recorded() != stripe.paid() and not rig.listed("trip"):
        return f"the ledger has {stripe.recorded()}, Stripe has {stripe.paid()}, and nothing is listed"


main(scenario)
