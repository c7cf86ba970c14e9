"""One trip's card at the local Stripe, through the TypeScript provider."""

import intentledger as il
from examples.stripe.local_stripe import LocalStripe, signed


class Card:
    def __init__(self, rig):
        self.bank, self.ledger = LocalStripe(port=rig.spare_port), il.Ledger()
        self.worker = rig.ts("cards", str(rig.spare_port))

    def deliver(self):
        """Sends every event so far, twice."""
        for body, signature in map(signed, self.bank.events * 2):
            self.worker.answer(self.worker.ask({"body": body, "signature": signature}))

    def paid(self):
        returned = sum(move["amount"] for move in self.bank.refunds + self.bank.disputes if move["status"] != "failed")
        return sum(payment["amount_received"] for payment in self.bank.payments) - returned

    def recorded(self):
        return sum(entry.paid for entry in self.ledger.entries("trip") if entry.kind == "payment")
