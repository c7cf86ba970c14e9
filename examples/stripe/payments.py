"""Card payments on Stripe's official library, at most one for each intent. Copy it, and adapt `charge`."""

from typing import Any

import stripe

from intentledger import Attempt, Claim, Declined, Finding, Grant, Intent, Provider, checks

KEY_LIFE = 24 * 60 * 60
Receipt = dict[str, str]


class Payments:
    """Use one provider name for each Stripe account, since keys are an account's own."""

    def __init__(self, client: stripe.StripeClient, name: str = "stripe", key_life: float = KEY_LIFE) -> None:
        self._api = client.v1
        check = checks.idempotent(self._repeat, key_life=key_life, search=self._search)
        # Stripe allows 20 searches a second.
        self.provider = Provider(name, check=check, cancel=self._refund, max_checks_per_second=15)

    def charge(self, attempt: Attempt, invoice: str, amount: int, currency: str, payment_method: str) -> Receipt:
        request = {"amount": amount, "currency": currency, "payment_method": payment_method}

        def call(grant: Grant) -> Receipt:
            try:
                return self._create(grant.token, request)
            except (stripe.InvalidRequestError, stripe.AuthenticationError, stripe.RateLimitError) as e:
                # Stripe did not act, and this was the token's only send. A check cannot say the same.
                raise Declined(f"Stripe refused the request ({e.code or e.http_status})") from e

        paid = attempt.perform(Intent("payment", invoice), call, provider=self.provider, request=request, amount=amount)
        receipt: Receipt = paid.receipt
        return receipt

    def _create(self, token: str, request: dict[str, Any]) -> Receipt:
        params: Any = {**request, "confirm": True, "error_on_requires_action": True, "metadata": {"slot_token": token}}
        try:
            # The library's own retries are off, because a decline must speak for every send.
            payment = self._api.payment_intents.create(params, {"idempotency_key": token, "max_network_retries": 0})
        except stripe.CardError as e:  # Stripe stores this under the key.
            raise Declined(f"the card was declined ({e.code})") from e
        if payment.status != "succeeded":
            raise RuntimeError(f"payment {payment.id} is {payment.status}")  # In doubt, until a search sees it end.
        return {"id": payment.id}

    def _repeat(self, claim: Claim) -> Receipt:
        try:
            return self._create(claim.token, claim.request)
        except stripe.RateLimitError as e:
            raise checks.Throttled from e

    def _search(self, claim: Claim) -> Receipt | None:
        """The index lags, and a stored 500 may be completed at any time, so only a hit means anything."""
        try:
            hits = self._api.payment_intents.search({"query": f"metadata['slot_token']:'{claim.token}'"})
        except stripe.RateLimitError as e:
            raise checks.Throttled from e
        return next(({"id": p.id} for p in hits.data if p.status == "succeeded"), None)

    def _refund(self, claim: Claim) -> Finding:
        """Looks first, since a replay would show a pending refund as pending for ever."""
        payment, key = claim.receipt["id"], f"{claim.token}-refund"
        try:
            ours = [r for r in self._api.refunds.list({"payment_intent": payment}).data if r.amount == claim.amount]
            refund = (
                ours[0] if ours else self._api.refunds.create({"payment_intent": payment}, {"idempotency_key": key})
            )
        except stripe.RateLimitError:
            return Finding("throttled")
        except stripe.InvalidRequestError as e:
            if e.code not in ("charge_already_refunded", "charge_disputed"):
                raise
            return Finding("cancelled" if e.code == "charge_already_refunded" else "kept")
        if refund.status in ("failed", "canceled"):
            return Finding("kept")
        return Finding("cancelled" if refund.status == "succeeded" else "unknown")
