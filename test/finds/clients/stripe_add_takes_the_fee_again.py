#!/usr/bin/env python3
"""A charge of 300.00 has an `application_fee_amount` of 45.00. An `add` of 100.00 follows.

Right: the platform's fee is taken once. The control makes no `add`."""

from lib.rig import CONTROL, main
from stripe import StripeClient

import intentledger as il
from examples.stripe.local_stripe import API_KEY, LocalStripe
from intentledger.stripe import Stripe


def scenario(rig):
    bank, sent = LocalStripe(port=rig.spare_port), []
    post = bank.post
    bank.post = lambda path, key, params, fault: sent.append(params) or post(path, key, params, fault)
    cards, ledger = Stripe(StripeClient(API_KEY, base_addresses={"api": bank.url})), il.Ledger()
    ledger.set_provider(cards.provider)

    def call(purpose, amount, **options):
        options |= {"provider": cards.provider, "purpose": purpose, "amount": amount, "currency": "usd"}
        ledger.step("trip", purpose).perform(il.Intent("payment"), cards.send, **options)

    call("charge", 300_00, request={"payment_method": "pm_ann", "application_fee_amount": 45_00})
    if not CONTROL:
        call("add", 100_00, key="night-4")
    if (fees := sum(int(params.get("application_fee_amount", 0)) for params in sent)) != 45_00:
        return f"Stripe is asked for fees of {fees}"


main(scenario)
