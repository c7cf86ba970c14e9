"""Orders the parallel calls of a retry, so that the ledger's answers do not depend on which call came first.

A call that may be refused over an inherited effect goes before those that may be granted, since its refusal makes the
ledger hold them back. But one that accounts for such an effect goes before the new calls of its kind.
"""

import asyncio
import enum
import time
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    asynccontextmanager,
    contextmanager,
    nullcontext,
)
from contextvars import ContextVar
from dataclasses import dataclass

from .._model import Claim
from ..errors import Drift
from .asks import is_change
from .effect import Effect
from .scope import Scope

_GATHER = 0.05
"""Calls that a retry starts within this long of each other count as parallel."""
_POLL = 0.005
_GUARD_AHEAD = (
    "Not done: another action must go first, and still awaits its approval. Ask again once that has its answer."
)


class Rank(enum.Enum):
    ACCOUNTS = enum.auto()
    """A keep, a cancel, or a claim that meets or changes an inherited effect. Charges may need what it makes."""
    LENT = enum.auto()
    """The guard of such a claim makes it, and it may be granted."""
    CHANGES = enum.auto()
    """A change that has needs, and so may pay for what another call is refused."""
    SAME_KIND = enum.auto()
    OTHER_KIND = enum.auto()


@dataclass(eq=False)
class Place:
    rank: Rank
    kinds: frozenset[str] = frozenset()
    in_guard: bool = False
    lends: bool = False
    """Its guard has made a call, which cannot wait for it."""


guard_place: ContextVar[Place | None] = ContextVar("intentledger.guard_place", default=None)


class DriftGuard:
    def __init__(self, inherited: Iterable[Claim], patience: float) -> None:
        self.owed = {c.token: c for c in inherited if c.state != "duplicate"}
        """The inherited claims that are not accounted for."""
        self._places: set[Place] = set()
        self._patience = patience

    def accounted(self, token: str) -> None:
        self.owed.pop(token, None)

    def obtained(self, claim: Claim) -> None:
        """An effect that the attempt has made, kept or been handed also accounts for the one that it follows."""
        self.accounted(claim.token)
        if claim.follows is not None:
            self.accounted(claim.follows.token)

    def _rank(self, effect: Effect) -> Rank:
        """A name that only the ledger would fold may be ranked too late. The ledger still judges it."""
        follows, kind = effect.request.follows, effect.intent.kind.casefold()
        of_change = Rank.CHANGES if effect.request.needs else Rank.ACCOUNTS
        if follows is not None and follows.token in self.owed:
            return of_change
        of_its_kind = [c for c in list(self.owed.values()) if c.intent.kind == kind]
        slot = effect.intent.subject.casefold(), effect.intent.span
        if any((c.intent.subject, c.intent.span) == slot for c in of_its_kind):
            return of_change if is_change(effect) else Rank.ACCOUNTS
        return Rank.SAME_KIND if of_its_kind else Rank.OTHER_KIND

    def _place_of(self, effects: Sequence[Effect], guard: Place | None) -> Place:
        """A guard's own call cannot wait for the guard's place, so it shares that."""
        rank = min(map(self._rank, effects), key=lambda one: one.value)
        if (
            guard is not None
            and guard in self._places
            and guard.rank is not Rank.OTHER_KIND
            and rank is not Rank.ACCOUNTS
        ):
            guard.lends = True
            return Place(Rank.LENT if guard.rank is Rank.ACCOUNTS else guard.rank, guard.kinds)
        return Place(rank, frozenset(effect.intent.kind.casefold() for effect in effects))

    def _ahead_of(self, own: Place) -> list[Place]:
        places = list(self._places)
        changing = {kind for place in places if place.rank is Rank.CHANGES for kind in place.kinds}

        def goes_first(other: Place) -> bool:
            match own.rank, other.rank:
                case Rank.LENT, Rank.ACCOUNTS:
                    return not other.lends
                case Rank.SAME_KIND, Rank.CHANGES:
                    return not own.kinds.isdisjoint(other.kinds)
                case Rank.CHANGES, Rank.SAME_KIND:
                    return changing.isdisjoint(other.kinds)
            return other.rank.value < own.rank.value

        return list(filter(goes_first, places))

    def accounting(self) -> AbstractContextManager[Place]:
        """Goes around a keep or a cancel, which parallel calls then wait for."""
        return self._held(Place(Rank.ACCOUNTS))

    @contextmanager
    def guarding(self, effect: Effect) -> Iterator[Place]:
        """On the caller's thread, from a call's guard on, so that a slow one lets no later call overtake it."""
        place = self._place_of([effect], guard_place.get())
        place.in_guard, mark = True, guard_place.set(place)
        try:
            with self._held(place):
                yield place
        finally:
            guard_place.reset(mark)

    def claiming(self, scope: Scope, guard: Place | None, *effects: Effect) -> AbstractAsyncContextManager[None]:
        """Goes around a claim. `guard` is the place of its own guard, or of the guard that makes the call."""
        if guard is not None and not guard.in_guard and guard in self._places:
            return self._in_order(scope, guard)
        return self._in_order(scope, self._place_of(effects, guard)) if self.owed else nullcontext()

    @asynccontextmanager
    async def _in_order(self, scope: Scope, place: Place) -> AsyncIterator[None]:
        with self._held(place):
            if place.rank is not Rank.ACCOUNTS:
                await scope.wait(asyncio.sleep(_GATHER))
            limit = time.monotonic() + self._patience  # A guard may itself be waiting for this call.
            while ahead := self._ahead_of(place):
                if time.monotonic() > limit and any(other.in_guard for other in ahead):
                    why = "a parallel call that concerns an inherited effect must go first, and its guard has outlasted"
                    raise Drift(f"{why} the step's patience", advice=_GUARD_AHEAD)
                await scope.wait(asyncio.sleep(_POLL))
            yield

    @contextmanager
    def _held(self, place: Place) -> Iterator[Place]:
        """A place may be taken twice, and ends with the first to leave it."""
        try:
            self._places.add(place)
            yield place
        finally:
            self._places.discard(place)
