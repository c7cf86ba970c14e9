"""Card payments on Stripe's official library, at most one for each intent. Copy it, and adapt `charge`.

It is tested against local_stripe.py, which follows Stripe's documentation. It has never met Stripe itself.
"""

import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import stripe

from intentledger import Attempt, Claim, Declined, Finding, Grant, Intent, Provider, checks

KEY_LIFE = 24 * 60 * 60
Receipt = dict[str, str]

# These depend on the parameters alone, so no send of the same request can have acted.
_BAD_PARAMETERS = ("parameter_", "amount_too_small", "amount_too_large")
_FAILED = ("failed", "canceled")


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
            return self._receipt(self._create(grant.token, request))

        paid = attempt.perform(Intent("payment", invoice), call, provider=self.provider, request=request, amount=amount)
        receipt: Receipt = paid.receipt
        return receipt

    def _create(self, token: str, request: dict[str, Any]) -> stripe.PaymentIntent:
        """Declines only on an answer that holds for every send under the token.

        A 429 or a 401 does not: Stripe gives those before it looks at the key, so one may follow a send that
        acted, if a library or a proxy sent twice. They leave the claim in doubt, and the check asks again.
        """
        params: Any = {
            "allowed_payment_method_types": ["card"],  # Without a list, confirming needs a return URL.
            **request,
            "confirm": True,
            "error_on_requires_action": True,
            "metadata": {"slot_token": token},
        }
        try:
            return self._api.payment_intents.create(params, {"idempotency_key": token, "max_network_retries": 0})
        except stripe.CardError as e:  # Stripe stores this under the key.
            raise Declined(f"the card was declined ({e.code})") from e
        except stripe.InvalidRequestError as e:
            # Some 400s are stored and some are not. Only a replay, which the check will get, tells which.
            stored = any(name.lower() == "idempotent-replayed" for name in e.headers or ())
            if stored or (e.code or "").startswith(_BAD_PARAMETERS):
                raise Declined(f"Stripe refused the request ({e.code or e.http_status})") from e
            raise

    def _receipt(self, payment: stripe.PaymentIntent) -> Receipt:
        """A replay shows a payment as it first was, and a search lags, so one that has not succeeded is read afresh."""
        if payment.status != "succeeded":
            payment = self._api.payment_intents.retrieve(payment.id)
        if payment.status == "requires_payment_method":  # It failed. Once it is cancelled, nothing can confirm it.
            payment = self._api.payment_intents.cancel(payment.id)
        if payment.status == "canceled":
            raise Declined("the payment failed")
        if payment.status != "succeeded":
            raise RuntimeError(f"payment {payment.id} is {payment.status}")  # In doubt, until a check sees it end.
        return {"id": payment.id}

    def _repeat(self, claim: Claim) -> Receipt:
        with _throttling():
            return self._receipt(self._create(claim.token, claim.request))

    def _search(self, claim: Claim) -> Receipt | Finding | None:
        """The index lags, and a stored 500 may be completed at any time, so only a hit means anything."""
        with _throttling():
            hits = self._api.payment_intents.search({"query": f"metadata['slot_token']:'{claim.token}'"}).data
            try:
                return self._receipt(hits[0]) if hits else None
            except Declined:
                return Finding("barred")

    def _refund(self, claim: Claim) -> Finding:
        """Gives back all that is left of the charge, and of any payments that amendments added to it."""
        parts = [*claim.amended, claim]
        # A person who settles a claim may type the bare id.
        ids = {part.receipt if isinstance(part.receipt, str) else part.receipt["id"] for part in parts}
        payments = sorted(name for name in ids if not name.startswith("re_"))  # A part that was a refund stays.
        try:
            for payment in payments:
                if (finding := self._refund_the_rest(claim.token, payment)).outcome != "cancelled":
                    return finding
            return Finding("cancelled" if payments else "unknown")
        except stripe.RateLimitError:
            return Finding("throttled")
        except stripe.InvalidRequestError as e:
            if e.code not in ("charge_already_refunded", "charge_disputed"):
                raise
            # Someone else's refund may be pending, and the next look will show how it ends.
            return Finding("kept" if e.code == "charge_disputed" else "unknown")

    def _refund_the_rest(self, token: str, payment: str) -> Finding:
        """Looks first, since part may have been refunded before, and a pending refund may yet fail.

        What was paid comes from Stripe. The claim's amount is what is left after amendments, or may be unknown.
        """
        paid = self._api.payment_intents.retrieve(payment).amount
        refunds = list(self._api.refunds.list({"payment_intent": payment, "limit": 100}).auto_paging_iter())
        returned = sum(r.amount for r in refunds if r.status == "succeeded")
        if returned >= paid:
            return Finding("cancelled")
        if any(r.status in ("pending", "requires_action") for r in refunds):
            return Finding("unknown")
        if any(r.status in _FAILED and r.metadata and r.metadata.to_dict().get("slot_token") == token for r in refunds):
            return Finding("kept")
        # With no amount Stripe refunds what is left, so this can never return too much. So each try has a key of
        # its own. Under one key Stripe would answer all with the first one's error, for a day.
        params: Any = {"payment_intent": payment, "metadata": {"slot_token": token}}
        refund = self._api.refunds.create(params, {"idempotency_key": f"{token}-refund-{uuid.uuid4()}"})
        if refund.status in _FAILED:
            return Finding("kept")
        return Finding("cancelled" if refund.status == "succeeded" and returned + refund.amount >= paid else "unknown")


@contextmanager
def _throttling() -> Iterator[None]:
    try:
        yield
    except stripe.RateLimitError as e:
        raise checks.Throttled from e
