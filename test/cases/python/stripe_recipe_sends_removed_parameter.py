"""The Stripe recipe, on the library version that the project pins. That library asks for API version 2026-12-16.endive.
Since 2026-09-30.endive, Stripe answers `payment_method_types` with a 400, `payment_method_types_no_longer_supported`.
Right: a good card is charged."""

import os
import sys

import intentledger as il
import stripe

from kit import control, name, outcome, play, show, verdict

sys.path.insert(0, os.environ["INTENTLEDGER_SRC"])
from examples.stripe import local_stripe
from examples.stripe.payments import Payments

stripe.enable_telemetry = False


def pay(trip):
    server, ledger = local_stripe.LocalStripe(), il.Ledger()
    payments = Payments(stripe.StripeClient(local_stripe.API_KEY, base_addresses={"api": server.url}), name(trip))
    ledger.set_provider(payments.provider)
    ledger.serve(payments.provider)
    got = outcome(
        lambda: ledger.run(
            name(trip), "pay", lambda a: payments.charge(a, "inv-1", 36000, "eur", "pm_card_visa"), patience=8
        )
    )
    return len(server.payments), got, [claim.state for claim in ledger.get_task(name(trip)).open]


def main():
    control(pay("own-rules")[0] == 1, "the project's own mock charged nothing")
    own = local_stripe._invalid

    def as_documented(params):
        if stripe.api_version >= "2026-09-30" and "payment_method_types[0]" in params:
            return local_stripe._error(400, "payment_method_types_no_longer_supported")
        return None if "allowed_payment_method_types[0]" in params else own(params)

    local_stripe._invalid = as_documented
    charges, got, left = pay("stripes-rules")
    verdict(charges == 1, f"under {stripe.api_version}: {charges} charges, told {show(got)}, open claims {left}")


play(main)
