"""The Stripe recipe, against its own local server. A payment is cancelled, and the first request for its refund gets
a 500 without acting. Stripe stores that answer under the key. It is healthy from then on.
Right: the card is refunded, once, within 60 s. A refund with no amount cannot return too much, so a new key is safe.
The control's first answer is a 429, which Stripe does not store."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from field import CONTROL, Cluster, il, main, need, outcome, ports, until

import stripe

sys.path.insert(0, str(Path.cwd()))
from examples.stripe import local_stripe
from examples.stripe.payments import Payments

stripe.enable_telemetry = False


class Stripe(local_stripe.LocalStripe):
    keys, failed = [], False

    def server_bind(self):
        self.server_address = "127.0.0.1", ports(1)
        super().server_bind()

    def post(self, path, key, params, fault):
        if path == "/v1/refunds":
            self.keys.append(key)
            if CONTROL and not self.failed:
                self.failed, fault = True, "429"
        return super().post(path, key, params, fault)

    def refund(self, params):
        if self.failed:
            return super().refund(params)
        self.failed = True
        return local_stripe.Answer(500, {"error": {"type": "api_error", "message": "api_error"}})

    def returned(self):
        return sum(refund["amount"] for refund in self.refunds if refund["status"] == "succeeded")


def scenario():
    with Cluster() as cluster:
        server, ledger = Stripe(), il.Ledger()
        payments = Payments(stripe.StripeClient(local_stripe.API_KEY, base_addresses={"api": server.url}))
        ledger.set_provider(payments.provider)
        ledger.serve(payments.provider)

        def charge(step, invoice):
            return outcome(
                lambda: ledger.run(
                    "order", step, lambda a: payments.charge(a, invoice, 300, "eur", "pm_card_visa"), patience=5
                )
            )

        need(isinstance(charge("pay", "inv-1"), dict), "the charge failed")
        (paid,) = ledger.standing("order").effects
        got = outcome(lambda: ledger.run("order", "refund", lambda a: a.cancel(paid.token).state, patience=30))
        until(server.returned, 30)
        need(server.failed, "no refund was asked for")
        print(
            f"refunded {server.returned()}; {len(server.keys)} requests under {len(set(server.keys))} "
            f"keys; told {got!r:.90}"
        )
        print(f"another invoice of the task: {charge('pay-2', 'inv-2')!r:.90}; claims listed: {len(cluster.listed())}")
        if server.returned() != 300:
            return (
                f"after 60 s {server.returned()} of 300 is refunded, and {len(server.keys)} requests used "
                f"{len(set(server.keys))} key"
            )


main(scenario)
