"""The Stripe call for each purpose: how to send it under a token, and how to find it once the key has expired.

A call is worked out from its claim alone, so a check in another process repeats exactly the same one.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Final, Protocol

import stripe

from .._model import Amended, Claim
from .._values import Pending
from ..errors import Declined, Invalid
from ._units import to_stripe

Receipt = dict[str, str]
Made = Receipt | Pending[Receipt]

FAILED = "failed", "canceled"
_OWN_CANCELLATION: Final = "cancelled_by_ledger"
"""The key in a payment's metadata by which a webhook knows this provider's own cancellation."""
_UNPAID = "requires_payment_method", "requires_confirmation", "requires_action"

# These depend on the parameters alone, so no send of the same request can have acted.
_BAD_PARAMETERS = "parameter_", "amount_too_small", "amount_too_large"


class Call(Protocol):
    """Each method raises Declined only if the call has not acted, and never will."""

    def send(self, token: str) -> Made: ...

    def find(self, token: str) -> Made | None: ...


def planned(client: stripe.StripeClient, claim: Claim | None) -> Call:
    """Raises Invalid for what Stripe cannot do. It reads no token, so the claim is then void."""
    if claim is None:
        raise Invalid("this grant is not from a ledger")
    part = claim.part
    if part.purpose in ("", "charge", "hold"):
        return _opening(client, claim)
    if part.purpose == "book" or not claim.amended:
        raise Invalid(f"Stripe has no call for this {part.purpose}: it must be a charge or a hold, or follow one up")
    payment = payment_of(claim.amended[0])
    if part.purpose == "capture" and part.held and not part.releases_rest:
        raise Invalid("Stripe gives up the rest of a hold when it captures a part, so give releases_rest=True")
    if part.purpose == "release" or (part.purpose == "capture" and not part.amount):
        captures = (earlier for earlier in claim.amended if earlier.purpose == "capture" and not earlier.part.failed)
        return _Release(client, payment, is_paid=claim.amended[0].purpose != "hold" or any(captures))
    amount = to_stripe(abs(part.amount), part.currency)
    if part.purpose == "capture":
        return _Capture(client, payment, amount)
    if part.purpose == "add" and part.amount >= 0:
        return _addition(client, _params(claim.original_request), amount, part.currency)
    return _Refund(client, _payment_with(claim, abs(part.amount)), amount)


def _params(request: object) -> dict[str, Any]:
    if not isinstance(request, dict) or "payment_method" not in request:
        raise Invalid('the request of a charge or a hold must be its parameters, such as {"payment_method": "pm_1"}')
    return request


def _addition(client: stripe.StripeClient, first: dict[str, Any], amount: int, currency: str) -> Call:
    """Charges the first payment's card, without that one's hold, fee or fixed transfer."""
    params = _without(first, "capture_method", "application_fee_amount")
    if "transfer_data" in params:
        params["transfer_data"] = _without(params["transfer_data"], "amount")
    return _Payment(client, params | {"amount": amount, "currency": currency or first["currency"]}, may_hold=False)


def _without(params: dict[str, Any], *names: str) -> dict[str, Any]:
    return {name: value for name, value in params.items() if name not in names}


def _opening(client: stripe.StripeClient, claim: Claim) -> Call:
    """A claim that states no purpose is a charge, whose request has its amount and currency."""
    params = _params(claim.request)
    if claim.purpose:
        if not claim.part.amount and not claim.refunded and (params.get("amount") or claim.amount_unknown):
            raise Invalid("this call has no amount. Give it in the amount option, and not in the request")
        params = params | {"amount": to_stripe(claim.part.amount, claim.currency), "currency": claim.currency}
    if not params.get("currency") or "amount" not in params or (claim.amended and not claim.purpose):
        raise Invalid("a call to Stripe needs a purpose, an amount and a currency")
    if not claim.purpose and to_stripe(100, params["currency"].lower()) != 100:  # Its events would be converted.
        raise Invalid("a call to Stripe in this currency needs a purpose, with its amount and currency as options")
    if claim.purpose == "hold":
        params = params | {"capture_method": "manual"}
    return _Payment(client, params, may_hold=claim.purpose != "charge")


def payment_of(part: Claim | Amended) -> str:
    """The PaymentIntent that a part acted on, or "". A person who settles a claim may type the bare id."""
    receipt = part.receipt if isinstance(part.receipt, dict) else {"id": str(part.receipt or "")}
    name: str = receipt.get("payment") or receipt.get("payment_intent") or receipt["id"]
    return "" if name.startswith("re_") else name


def _payment_with(claim: Claim, amount: int) -> str:
    """A rise in price is a PaymentIntent of its own, and a refund comes from just one: the first that has enough."""
    left: Counter[str] = Counter()
    for earlier in (earlier for earlier in claim.amended if not earlier.part.failed):
        sign = {"hold": 0, "release": 0, "refund": -1}.get(earlier.purpose, 1)
        left[payment_of(earlier) or payment_of(claim.amended[0])] += sign * earlier.part.amount
    if not (enough := [payment for payment, paid in left.items() if paid >= amount]):
        raise Invalid(f"no one payment of this sale has {amount} left. Refund it in parts: {dict(left)}")
    return enough[0]


def _once(token: str) -> Any:
    return {"idempotency_key": token, "max_network_retries": 0}


@contextmanager
def _declining() -> Iterator[None]:
    """Declines only on an answer that holds for every send under the token.

    A 429 or a 401 does not: Stripe gives those before it looks at the key, so one may follow a send that
    acted, if a library or a proxy sent twice. They leave the claim in doubt, and the check asks again.
    """
    try:
        yield
    except stripe.CardError as e:  # Stripe stores this under the key.
        raise Declined(f"the card was declined ({e.code})") from e
    except stripe.InvalidRequestError as e:
        # Some 400s are stored and some are not. Only a replay, which the check will get, tells which.
        # One that names a parameter is about the request itself, and a send that had acted would have been replayed.
        stored = any(name.lower() == "idempotent-replayed" for name in e.headers or ())
        if stored or e.param or (e.code or "").startswith(_BAD_PARAMETERS):
            raise Declined(f"Stripe refused the request ({e.code or e.http_status})") from e
        raise


def tag(thing: stripe.PaymentIntent | stripe.Refund, name: str) -> str:
    return str(thing.metadata.to_dict().get(name, "")) if thing.metadata else ""


def refunds_of(client: stripe.StripeClient, payment: str) -> list[stripe.Refund]:
    return list(client.v1.refunds.list({"payment_intent": payment, "limit": 100}).auto_paging_iter())


@dataclass(frozen=True)
class _Payment:
    client: stripe.StripeClient
    params: dict[str, Any]
    may_hold: bool

    def __post_init__(self) -> None:
        metadata = self.params.get("metadata", {})
        if len(metadata) > 47 or any(len(key) > 40 or len(str(value)) > 500 for key, value in metadata.items()):
            raise Invalid("a payment's metadata can have 47 keys of 40 characters, with values of 500")

    def send(self, token: str) -> Made:
        if not self.params["amount"]:  # Earlier refunds have used up the price.
            return {"id": ""}
        params: Any = {
            "allowed_payment_method_types": ["card"],  # Without a list, confirming needs a return URL.
            **self.params,
            "confirm": True,
            "error_on_requires_action": True,
            "metadata": self.params.get("metadata", {}) | {"slot_token": token},
        }
        with _declining():
            try:
                payment = self.client.v1.payment_intents.create(params, _once(token))
            except stripe.CardError as e:  # The payment stays, and its customer could still confirm it.
                if e.error is None or not (declined := e.error.payment_intent):
                    raise
                return self._receipt(declined, f"the card was declined ({e.code})")
        return self._receipt(payment)

    def find(self, token: str) -> Made | None:
        if not self.params["amount"]:
            return {"id": ""}
        hits = self.client.v1.payment_intents.search({"query": f"metadata['slot_token']:'{token}'"}).data
        return self._receipt(hits[0]) if hits else None

    def _receipt(self, payment: stripe.PaymentIntent, failure: str = "the payment failed") -> Receipt:
        """A replay shows a payment as it first was, and a search lags, so one that has not succeeded is read afresh."""
        api = self.client.v1.payment_intents
        if payment.status != "succeeded":
            payment = api.retrieve(payment.id)
        if payment.status == "requires_capture" and not self.may_hold:
            failure = 'the request only holds the card, so give it the purpose "hold" or leave out its capture_method'
            payment = _cancel(self.client, payment.id)
        if payment.status in _UNPAID:  # Once it is cancelled, nothing can confirm it.
            payment = _cancel(self.client, payment.id)
        if payment.status == "canceled":
            raise Declined(failure)
        if payment.status not in ("succeeded", "requires_capture"):
            raise RuntimeError(f"payment {payment.id} is {payment.status}")  # In doubt, until a check sees it end.
        return {"id": payment.id}


@dataclass(frozen=True)
class _Capture:
    client: stripe.StripeClient
    payment: str
    amount: int

    def send(self, token: str) -> Made:
        params: Any = {"amount_to_capture": self.amount, "metadata": {"capture_token": token}}
        with _declining():
            self.client.v1.payment_intents.capture(self.payment, params, _once(token))
        if (receipt := self.find(token)) is None:
            raise RuntimeError(f"the capture of {self.payment} has not ended")
        return receipt

    def find(self, token: str) -> Made | None:
        """A hold is captured only once, so one that has ended in another way bars this call."""
        payment = self.client.v1.payment_intents.retrieve(self.payment)
        if payment.status == "succeeded" and tag(payment, "capture_token") == token:
            return {"id": payment.id}
        if payment.status in ("succeeded", "canceled"):
            raise Declined("the hold has lapsed, or someone else has captured or released it")
        return None


@dataclass(frozen=True)
class _Release:
    client: stripe.StripeClient
    payment: str
    is_paid: bool
    """As far as the ledger knows."""

    def send(self, token: str) -> Made:
        """It needs no key, since a second release changes nothing."""
        return self._receipt(release(self.client, self.payment))

    def find(self, token: str) -> Made | None:
        payment = self.client.v1.payment_intents.retrieve(self.payment)
        return None if payment.status == "requires_capture" else self._receipt(payment)

    def _receipt(self, payment: stripe.PaymentIntent) -> Receipt:
        if payment.status != "canceled" and not self.is_paid:
            raise Declined("someone else has captured the hold")
        return {"id": self.payment}


def release(client: stripe.StripeClient, name: str) -> stripe.PaymentIntent:
    payment = client.v1.payment_intents.retrieve(name)
    return _cancel(client, name) if payment.status == "requires_capture" else payment


def _cancel(client: stripe.StripeClient, name: str) -> stripe.PaymentIntent:
    client.v1.payment_intents.update(name, {"metadata": {_OWN_CANCELLATION: "true"}})
    return client.v1.payment_intents.cancel(name, {"cancellation_reason": "abandoned"})


def is_own_cancellation(payment: stripe.PaymentIntent) -> bool:
    return payment.cancellation_reason == "abandoned" and bool(tag(payment, _OWN_CANCELLATION))


@dataclass(frozen=True)
class _Refund:
    client: stripe.StripeClient
    payment: str
    amount: int

    def send(self, token: str) -> Made:
        params: Any = {"payment_intent": self.payment, "amount": self.amount, "metadata": {"refund_token": token}}
        with _declining():
            refund = self.client.v1.refunds.create(params, _once(token))
        return self._receipt(self.client.v1.refunds.retrieve(refund.id))  # A replay may show one that has failed since.

    def find(self, token: str) -> Made | None:
        own = (refund for refund in refunds_of(self.client, self.payment) if tag(refund, "refund_token") == token)
        return next(map(self._receipt, own), None)

    def _receipt(self, refund: stripe.Refund) -> Made:
        if refund.status in FAILED:
            raise Declined("the refund failed")
        receipt = {"id": refund.id, "payment": self.payment}
        return receipt if refund.status == "succeeded" else Pending(receipt)
