"""The Stripe recipe. 200 of a charge of 300 is refunded by a call of its own. The payment is then
cancelled, and "a cancel must undo all of it".
Right: the card has paid nothing, or the cancellation is refused, or the charge is listed."""

import os
import sys

import intentledger as il
import stripe

from kit import control, free_ports, name, outcome, play, refused, serving, show, verdict

sys.path.insert(0, os.environ["INTENTLEDGER_SRC"])
from examples.stripe import local_stripe
from examples.stripe.payments import Payments

stripe.enable_telemetry = False


class Stripe(local_stripe.LocalStripe):
    def server_bind(self):
        self.server_address = "127.0.0.1", free_ports()
        super().server_bind()

    def kept(self):
        return sum(p["amount"] for p in self.payments) - sum(
            r["amount"] for r in self.refunds if r["status"] == "succeeded"
        )


def scenario(trip, back):
    server, task = Stripe(), name(trip)
    client = stripe.StripeClient(local_stripe.API_KEY, base_addresses={"api": server.url})
    payments = Payments(client, task)
    ledger = serving(payments.provider)
    receipt = ledger.run(task, "pay", lambda a: payments.charge(a, "inv-1", 300, "eur", "pm_card_visa"))

    def refund(grant):
        client.v1.refunds.create({"payment_intent": receipt["id"], "amount": back}, {"idempotency_key": grant.token})
        return receipt

    def paid():
        return ledger.standing(task).effects[0].token

    if back:
        change = dict(
            provider=payments.provider,
            purpose="refund",
            key="return-1",
            of=paid(),
            amount=back,
            request={"refund": back},
        )
        outcome(
            lambda: ledger.run(
                task, "return", lambda a: a.perform(il.Intent("payment", "inv-1"), refund, **change).token
            )
        )
    got = outcome(lambda: ledger.run(task, "cancel", lambda a: a.cancel(paid()).state, patience=10))
    return server.kept(), got, bool(ledger.get_task(task).open)


def main():
    cents, got, _ = scenario("whole", 0)
    control(cents == 0, f"a plain cancellation left {cents}, and gave {show(got)}")
    cents, got, listed = scenario("amended", 200)
    verdict(not cents or refused(got) or listed, f"the card has paid {cents}, nothing is listed; told {show(got)}")


play(main)
