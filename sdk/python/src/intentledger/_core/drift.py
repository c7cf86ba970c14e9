"""Orders the parallel calls of a retry, so that the ledger's answers do not depend on which call came first.

A call that repeats an inherited effect goes first, since the others would be refused as Drift until it has.
Then come other calls of an inherited kind, whose refusal makes the ledger hold back the rest.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    asynccontextmanager,
    contextmanager,
    nullcontext,
)

from .._model import Claim
from .effect import Effect
from .scope import Scope

_GATHER = 0.05
"""Calls that a retry starts within this long of each other count as parallel."""
_POLL = 0.005
_ACCOUNTS, _SAME_KIND, _OTHER_KIND = range(3)


class DriftGuard:
    def __init__(self, inherited: Iterable[Claim]) -> None:
        self.owed = {c.token: c for c in inherited if c.state != "duplicate"}
        """The inherited claims that are not accounted for."""
        self._asking: Counter[int] = Counter()

    def accounted(self, token: str) -> None:
        self.owed.pop(token, None)

    def obtained(self, claim: Claim) -> None:
        """An effect that the attempt has made, kept or been handed also accounts for the one that it follows."""
        self.accounted(claim.token)
        if claim.follows is not None:
            self.accounted(claim.follows.token)

    def _rank(self, effect: Effect) -> int:
        """A name that only the ledger would fold may be ranked too late. The ledger still judges it."""
        asked, kind = effect.request, effect.intent.kind.casefold()
        if asked.follows is not None and asked.follows.token in self.owed:
            return _ACCOUNTS
        of_its_kind = [c for c in self.owed.values() if c.intent.kind == kind]
        slot = effect.intent.subject.casefold(), effect.intent.span
        if any((c.intent.subject, c.intent.span) == slot for c in of_its_kind):
            return _ACCOUNTS
        return _SAME_KIND if of_its_kind else _OTHER_KIND

    def accounting(self) -> AbstractContextManager[None]:
        """Goes around a keep or a cancel, which parallel calls then wait for."""
        return self._counted(_ACCOUNTS)

    def claiming(self, scope: Scope, *effects: Effect) -> AbstractAsyncContextManager[None]:
        """Goes around a claim, so that its answer does not depend on which parallel call came first."""
        return self._in_order(scope, min(map(self._rank, effects))) if self.owed else nullcontext()

    @asynccontextmanager
    async def _in_order(self, scope: Scope, rank: int) -> AsyncIterator[None]:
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
