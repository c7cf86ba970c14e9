"""The client finds' rig, with a trip at its shop and a card at the local Stripe. Import this before the SDK."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))
from lib import shop, worker
from lib.rig import CONTROL, SDKS, in_each, main
from stripe import StripeClient

import intentledger as il
from examples.stripe.local_stripe import API_KEY, WEBHOOK_SECRET, LocalStripe, signed
from intentledger.stripe import Stripe

__all__ = ["CONTROL", "FAIL", "SDKS", "Card", "Trip", "il", "in_each", "main", "shop"]

FAIL = shop.book("none", 1, {"kind": "none"}, provider="unknown")
"""A call that ends its attempt unfinished."""


class Trip:
    def __init__(self, rig, task="trip"):
        self.rig, self.task, self.ledger = rig, task, worker.connect()

    def call(self, attempt, kind, purpose, what, amount, **options):
        options |= {"provider": "bank" if kind == "payment" else "hotel", "purpose": purpose, "currency": "usd"}
        request = {"trip": self.task, "what": what}
        return attempt.perform(il.Intent(kind), worker.send, request=request, amount=amount, **options)

    def run(self, step, work):
        return self.ledger.run(self.task, step, work, patience=5)

    def fail_after(self, step, work):
        """Makes an attempt that does the work, and ends unfinished."""
        with self.ledger.begin(self.task, step, patience=5) as attempt:
            work(attempt)

    def paid(self):
        return self.rig.shop.paid(self.task)

    def listed(self):
        return [(claim.state, *claim.loose_ends) for claim in self.ledger.get_task(self.task).open]


class Card(Trip):
    def __init__(self, rig, task="trip"):
        self.task, self.ledger, self.bank = task, il.Ledger(), LocalStripe(port=rig.spare_port)
        self.cards = Stripe(StripeClient(API_KEY, base_addresses={"api": self.bank.url}), task)
        self.ledger.set_provider(self.cards.provider)
        self.ledger.serve(self.cards.provider)

    def send(self, step, purpose, amount, **options):
        options |= {"provider": self.cards.provider, "purpose": purpose, "amount": amount}
        return self.ledger.step(self.task, step, patience=5).perform(il.Intent("payment"), self.cards.send, **options)

    def deliver(self):
        """Sends every event three times, as Stripe does with one that is refused."""
        for event in self.bank.events * 3:
            with contextlib.suppress(il.Refused):
                self.cards.webhook(self.ledger, *signed(event), WEBHOOK_SECRET)

    def paid(self):
        returned = sum(
            r["amount"] for r in self.bank.refunds + vars(self.bank).get("disputes", []) if r["status"] != "failed"
        )
        return sum(payment["amount_received"] for payment in self.bank.payments) - returned

    def mismatch(self):
        recorded = sum(entry.paid for entry in self.ledger.entries(self.task))
        if recorded != self.paid() and not self.listed():
            return f"the ledger has {recorded}, Stripe has {self.paid()}, and nothing is listed"
