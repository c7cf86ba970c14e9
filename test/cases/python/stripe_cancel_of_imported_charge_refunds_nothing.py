"""The Stripe recipe. A payment from before the rollout is imported with its request and its receipt, but without
the `amount` column, which backup.md does not need. It is then cancelled.
Right: the card has paid nothing, or the import or the cancellation is refused, or the charge is listed."""

import json
import os
import sys

import stripe

from kit import cli, control, free_ports, name, outcome, play, refused, serving, show, verdict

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


def scenario(trip, *columns):
    server, task = Stripe(), name(trip)
    client = stripe.StripeClient(local_stripe.API_KEY, base_addresses={"api": server.url})
    ledger = serving(Payments(client, task).provider)
    charge = {"amount": 300, "currency": "eur", "payment_method": "pm_card_visa"}
    old = client.v1.payment_intents.create(
        charge | {"confirm": True, "return_url": server.url, "metadata": {"slot_token": "none"}}
    )
    record = "--request", json.dumps(charge), "--receipt", json.dumps({"id": old.id})
    failed, said = cli("import", "--task", task, "--kind", "payment", "--provider", task, *record, *columns)
    if failed:
        return server.kept(), RuntimeError(said), False
    (paid,) = ledger.standing(task).effects
    got = outcome(lambda: ledger.run(task, "cancel", lambda a: a.cancel(paid.token).state, patience=10))
    return server.kept(), got, bool(ledger.get_task(task).open)


def main():
    cents, got, _ = scenario("priced", "--amount", "300")
    control(cents == 0, f"with its amount, the cancellation left {cents}, and gave {show(got)}")
    cents, got, listed = scenario("bare")
    verdict(not cents or refused(got) or listed, f"the card has paid {cents}, nothing is listed; told {show(got)}")


play(main)
