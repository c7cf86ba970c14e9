"""A provider in memory."""

import threading
from collections import Counter
from typing import Any, TypeVar

from .. import checks
from .._grant import Grant
from .._model import Claim
from .._money import Part
from .._provider import Finding, Provider
from ..errors import Declined

T = TypeVar("T")


class FakeProvider:
    """Stands in for a provider that can bar a token, so that its checks decide at once.

    It knows nothing of intents: whatever the ledger lets through shows in `standing`.
    """

    def __init__(self, name: str) -> None:
        self.provider = Provider(name, check=checks.fencing(self._find_or_bar), cancel=self._cancel)
        self._lock = threading.Lock()
        self._receipts: dict[str, Any] = {}
        self._parts: dict[str, Part] = {}
        self._barred: set[str] = set()

    def act(self, token: str, receipt: T) -> T:
        """Makes an effect, and returns its receipt. Raises Declined for a token that is barred or cancelled.

        Its check calls the effect final, unless the receipt is a Pending.
        """
        if receipt is None:
            raise ValueError("give a receipt other than None, which a check would take for no effect")
        with self._lock:
            if token in self._barred:
                raise Declined(f"token {token} is barred")
            stored: T = self._receipts.setdefault(token, receipt)
            return stored

    def pay(self, grant: Grant) -> str:
        """A tool that moves money as its grant's purpose says. `paid` and `held` then have the sums."""
        receipt = self.act(grant.token, grant.token)
        with self._lock:
            self._parts[grant.token] = grant.part
        return receipt

    def paid(self) -> int:
        """What the calls of `pay` that stand have taken, less their refunds."""
        signs = {"hold": 0, "release": 0, "refund": -1}
        return sum(signs.get(part.purpose, 1) * part.amount for part in self._standing_parts())

    def held(self) -> int:
        """What their holds still set aside."""
        held: Counter[str] = Counter()
        for part in self._standing_parts():
            if part.purpose == "release" or (part.purpose == "capture" and part.releases_rest):
                held[part.sale] = 0
            else:
                held[part.sale] += {"hold": 1, "capture": -1}.get(part.purpose, 0) * part.amount
        return held.total()

    def _standing_parts(self) -> list[Part]:
        with self._lock:
            return [part for token, part in self._parts.items() if token in self._receipts]

    def standing(self) -> list[Any]:
        """The receipts of the effects that have not been cancelled, oldest first."""
        with self._lock:
            return list(self._receipts.values())

    def _find_or_bar(self, claim: Claim) -> Finding:
        with self._lock:
            if claim.token in self._receipts:
                return Finding("confirmed", self._receipts[claim.token])
            self._barred.add(claim.token)
            return Finding("barred")

    def _cancel(self, claim: Claim) -> Finding:
        with self._lock:
            for token in [*(part.token for part in claim.amended), claim.token]:
                self._receipts.pop(token, None)
                self._barred.add(token)
        return Finding("cancelled")
