"""A provider in memory."""

import threading
from typing import Any, TypeVar

from .. import checks
from .._model import Claim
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
        self._barred: set[str] = set()

    def act(self, token: str, receipt: T) -> T:
        """Makes an effect, and returns its receipt. Raises Declined for a token that is barred or cancelled."""
        if receipt is None:
            raise ValueError("give a receipt other than None, which a check would take for no effect")
        with self._lock:
            if token in self._barred:
                raise Declined(f"token {token} is barred")
            stored: T = self._receipts.setdefault(token, receipt)
            return stored

    def standing(self) -> list[Any]:
        """The receipts of the effects that have not been cancelled, oldest first."""
        with self._lock:
            return list(self._receipts.values())

    def _find_or_bar(self, claim: Claim) -> Finding:
        with self._lock:
            if claim.token in self._receipts:
                return Finding("exists", self._receipts[claim.token])
            self._barred.add(claim.token)
            return Finding("barred")

    def _cancel(self, claim: Claim) -> Finding:
        with self._lock:
            for token in [*(part.token for part in claim.amended), claim.token]:
                self._receipts.pop(token, None)
                self._barred.add(token)
        return Finding("cancelled")
