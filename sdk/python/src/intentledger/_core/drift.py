"""Keeps an attempt's parallel calls, outside a model's turn, from failing only because of which came first.

The ledger refuses a call as Drift while the attempt has yet to account for an inherited effect. A parallel call may be
about to do that, so the refused one waits for the others, and asks again.

A call also goes after two kinds of call that were started before it, as it would if they ran one by one: a change of
what it needs, and a call that has more to do with an inherited effect.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence, Set
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from enum import IntEnum
from typing import TypeVar

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, Intent
from ..errors import Drift
from .asks import is_change
from .effect import Effect
from .scope import Scope

T = TypeVar("T")

_POLL = 0.005
_STILL_AHEAD = (
    "Not done: another action must go first, and is still under way or awaits its approval. "
    "Ask again once that has its answer."
)


class Concern(IntEnum):
    """What a call has in common with an inherited effect that is not yet accounted for."""

    NONE = 0
    KIND = 1
    SLOT = 2


@dataclass(eq=False)
class Place:
    """A call that is under way."""

    in_turn: bool = False
    """The ledger gives it its order."""
    in_guard: bool = False
    calling: bool = False
    """It is a swap or an amendment that has been granted."""
    waiting: bool = False
    """It waits for other calls here, so none waits for it to account for anything."""
    concern: Concern = Concern.NONE
    change: Effect | None = None
    """Its effect, if that may replace, swap or amend another."""
    guard: "Place | None" = None
    """That of the call whose guard makes this one."""
    after: frozenset["Place"] = frozenset()
    """The earlier calls that it waits for."""

    def with_guards(self) -> list["Place"]:
        return [self] if self.guard is None else [self, *self.guard.with_guards()]


def may_meet(change: Effect, needed: pb.Intent | None) -> bool:
    own = change.intent
    if needed is None or own.kind.casefold() != needed.kind.casefold():
        return False
    if own.subject and needed.subject and own.subject.casefold() != needed.subject.casefold():
        return False
    if own.span is None or needed.span is None or change.request.follows is not None:  # Its base may have another.
        return True
    return own.span.start < needed.span.to and needed.span.from_ < own.span.end


guard_place: ContextVar[Place | None] = ContextVar("intentledger.guard_place", default=None)


class DriftGuard:
    def __init__(self, inherited: Sequence[Claim], patience: float) -> None:
        self.owed = {c.token: c for c in inherited if c.state != "duplicate"} if inherited else {}
        """The inherited claims that are not accounted for."""
        self.observed = False
        """Observe-only mode holds back no call for another."""
        self._places: set[Place] = set()
        self._patience, self._accountings = patience, 0

    def accounted(self, token: str) -> None:
        self.owed.pop(token, None)
        self._accountings += 1

    def obtained(self, claim: Claim) -> None:
        """An effect that the attempt has made, kept or been handed also accounts for the one that it follows."""
        self.accounted(claim.token)
        if claim.follows is not None:
            self.accounted(claim.follows.token)

    def _concern(self, own: Intent, follows: pb.Follows | None = None) -> Concern:
        """A name that only the ledger would fold may pass for another. The ledger still judges it."""
        of_its_kind = [claim.intent for claim in list(self.owed.values()) if claim.intent.kind == own.kind.casefold()]
        in_its_slot = any((other.subject, other.span) == (own.subject.casefold(), own.span) for other in of_its_kind)
        if in_its_slot or (follows is not None and follows.token in self.owed):
            return Concern.SLOT
        return Concern.KIND if of_its_kind else Concern.NONE

    def _place_of(self, effects: Sequence[Effect], guard: Place | None) -> Place:
        place = Place(in_turn=any(effect.request.turn is not None for effect in effects))
        if self.observed or place.in_turn:
            return place
        place.change = next(filter(is_change, effects), None)
        place.guard = guard if guard in self._places else None
        needed = [need.intent for effect in effects for need in effect.request.needs]
        place.concern = max(self._concern(effect.intent, effect.request.follows) for effect in effects)

        def goes_first(other: Place) -> bool:
            if other.concern > place.concern:
                return True
            return other.change is not None and any(may_meet(other.change, intent) for intent in needed)

        if needed or self.owed:
            place.after = frozenset(filter(goes_first, self._places.copy().difference(place.with_guards())))
        return place

    async def let_others_start(self, intent: Intent) -> None:
        """On an async caller's own loop. Of calls that are gathered, those with a greater concern then start first."""
        for _ in range(Concern.SLOT - self._concern(intent)):
            await asyncio.sleep(0)

    def accounting(self) -> AbstractContextManager[Place]:
        """Goes around a keep or a cancel."""
        return self._held(Place())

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

    @asynccontextmanager
    async def claiming(self, scope: Scope, guard: Place | None, *effects: Effect) -> AsyncIterator[Place]:
        """Goes around a claim. `guard` is the place of its own guard, or of the guard that makes the call."""
        is_own = guard is not None and not guard.in_guard and not guard.calling and guard in self._places
        with self._held(guard if guard and is_own else self._place_of(effects, guard)) as place:
            if not await self._outwait(scope, place, lambda: place.after & self._places.copy()):
                why = "a parallel call must go first, and has outlasted the step's patience"
                raise Drift(why, advice=_STILL_AHEAD)
            yield place

    async def asking(self, scope: Scope, place: Place, ask: Callable[[], Awaitable[T]]) -> T:
        """Makes a claim, and makes it again if it was Drift and a parallel call has accounted for something since."""

        def others() -> set[Place]:
            if self._accountings != before:
                return set()
            return {other for other in self._places.copy().difference(place.with_guards()) if not other.waiting}

        while True:
            before = self._accountings
            try:
                return await ask()
            except Drift:
                if place.in_turn:
                    raise
                await self._outwait(scope, place, others)
                if self._accountings == before:
                    raise

    async def _outwait(self, scope: Scope, place: Place, ahead: Callable[[], Set[Place]]) -> bool:
        """False if a guard or a tool outlasts the step's patience. It may itself be waiting for this call."""
        limit = time.monotonic() + self._patience
        try:
            while others := ahead():
                if time.monotonic() > limit and any(other.in_guard or other.calling for other in others):
                    return False
                place.waiting = True
                await scope.wait(asyncio.sleep(_POLL))
            return True
        finally:
            place.waiting = False

    @contextmanager
    def calling(self, place: Place) -> Iterator[None]:
        """Keeps the place of a granted change whose base still stands during its call, for the calls that need that."""
        place.calling, place.concern = True, Concern.NONE
        try:
            yield
        finally:
            self._places.discard(place)

    @contextmanager
    def _held(self, place: Place) -> Iterator[Place]:
        """A place may be taken twice, and ends with the first to leave it, unless `calling` has kept it."""
        try:
            self._places.add(place)
            yield place
        finally:
            if not place.calling:
                self._places.discard(place)
