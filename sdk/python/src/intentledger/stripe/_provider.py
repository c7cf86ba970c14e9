"""One Stripe account as a provider."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

import stripe

from .. import checks
from .._blocking import Ledger
from .._grant import Grant
from .._model import Claim
from .._provider import Finding, Provider
from ..errors import Declined
from . import _calls, _webhooks
from ._calls import Made
from ._cancel import cancel

KEY_LIFE = 24 * 60 * 60


class Stripe:
    """Use one provider name for each Stripe account, since keys are an account's own."""

    def __init__(self, client: stripe.StripeClient, name: str = "stripe", *, key_life: float = KEY_LIFE) -> None:
        self._client = client
        check = checks.idempotent(self._repeat, key_life=key_life, search=self._search)
        # Stripe allows 20 searches a second.
        self.provider = Provider(name, check=check, cancel=self._cancel, max_checks_per_second=15)

    def send(self, grant: Grant) -> Made:
        """Makes the Stripe call that the grant's purpose says, and returns its receipt, such as {"id": "pi_1"}.

        The `request` of a charge or a hold has the PaymentIntent's parameters, such as {"payment_method": "pm_1"}.
        """
        call = _calls.planned(self._client, grant._claim)
        return call.send(grant.token)

    async def asend(self, grant: Grant) -> Made:
        """As `send`, for a coroutine."""
        return await asyncio.to_thread(self.send, grant)

    def webhook(self, ledger: Ledger, body: bytes | str, signature: str, secret: str) -> None:
        """Tells the ledger of a lapsed hold, of a capture or refund by hand, and of how a refund has ended.

        `signature` is the Stripe-Signature header. If this raises, answer with an error, and Stripe sends it again.
        """
        _webhooks.handle(self._client, ledger, self._client.construct_event(body, signature, secret))

    def _repeat(self, claim: Claim) -> Finding:
        """A call's receipt is Pending until it is final, and that overrides "confirmed"."""
        with _throttling():
            return Finding("confirmed", _calls.planned(self._client, claim).send(claim.token))

    def _search(self, claim: Claim) -> Finding | None:
        """The index lags, and a stored 500 may be completed at any time, so only a hit means anything."""
        with _throttling():
            try:
                found = _calls.planned(self._client, claim).find(claim.token)
            except Declined:
                return Finding("ended" if claim.pending else "barred")
        return None if found is None else Finding("confirmed", found)

    def _cancel(self, claim: Claim) -> Finding:
        try:
            return cancel(self._client, claim)
        except stripe.RateLimitError:
            return Finding("throttled")


@contextmanager
def _throttling() -> Iterator[None]:
    try:
        yield
    except stripe.RateLimitError as e:
        raise checks.Throttled from e
