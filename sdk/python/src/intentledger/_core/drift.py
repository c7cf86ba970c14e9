"""An attempt's side of the drift guard: what it has yet to account for, and the order in which it asks."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager

from .._model import Claim
from .._slots import slot_of
from .effect import Effect
from .scope import Scope

_GATHER = 0.05
"""Calls that a retry starts within this long of each other count as parallel."""
_POLL = 0.005

# The order in which a retry's parallel requests are answered. The first may account for an effect
# that the second would be refused over, and that refusal holds back the third.
_ACCOUNTS, _SAME_KIND, _OTHER_KIND = range(3)


class DriftGuard:
    def __init__(self, inherited: Iterable[Claim]) -> None:
        self.owed = {c.token: c for c in inherited if c.state != "duplicate"}
        """The inherited claims that are not accounted for."""
        self._slots = Counter(slot_of(c.intent) for c in self.owed.values())
        self._kinds = Counter(slot.kind for slot in self._slots.elements())
        self.shown: set[str] = set()
        """The effects that a Differs or a model's briefing has named."""
        self._asking: Counter[int] = Counter()

    def accounted(self, token: str) -> None:
        if (claim := self.owed.pop(token, None)) is not None:
            slot = slot_of(claim.intent)
            self._slots[slot] -= 1
            self._kinds[slot.kind] -= 1

    def _rank(self, effect: Effect) -> int:
        slot, base = slot_of(effect.intent), effect.request.follows
        if self._slots[slot] or (base is not None and base.token in self.owed):
            return _ACCOUNTS
        return _SAME_KIND if self._kinds[slot.kind] else _OTHER_KIND

    @contextmanager
    def accounting(self) -> Iterator[None]:
        """Goes around a keep or a cancel, which parallel calls then wait for."""
        with self._counted(_ACCOUNTS):
            yield

    @asynccontextmanager
    async def claiming(self, scope: Scope, *effects: Effect) -> AsyncIterator[None]:
        """Goes around a claim, so that its answer does not depend on which parallel call came first."""
        rank = min(map(self._rank, effects), default=_ACCOUNTS) if self.owed else _ACCOUNTS
        with self._counted(rank):
            if rank != _ACCOUNTS:
                await scope.wait(asyncio.sleep(_GATHER))
            while any(self._asking[earlier] for earlier in range(rank)):
                await scope.wait(asyncio.sleep(_POLL))
            yield

    @contextmanager
    def _counted(self, rank: int) -> Iterator[None]:
        self._asking[rank] += 1
        try:
            yield
        finally:
            self._asking[rank] -= 1
