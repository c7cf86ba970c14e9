"""Card payments on the packaged Stripe provider, at most one for each invoice."""

from intentledger import Attempt, Intent
from intentledger.stripe import Stripe


class Payments(Stripe):
    def charge(self, attempt: Attempt, invoice: str, amount: int, currency: str, payment_method: str) -> dict[str, str]:
        paid = attempt.perform(
            Intent("payment", invoice),
            self.send,
            provider=self.provider,
            purpose="charge",
            amount=amount,
            currency=currency,
            request={"payment_method": payment_method},
        )
        receipt: dict[str, str] = paid.receipt
        return receipt
