"""Orders an attempt's parallel calls, so that the ledger's answers do not depend on which call came first.

A call that may be refused over an inherited effect goes before those that may be granted, since its refusal makes the
ledger hold them back. But one that accounts for such an effect goes before the new calls of its kind.

And in any attempt, a call goes after the changes of what it needs that were started before it. Otherwise it would pay
for what is about to go. Where the two rules disagree, this one holds.
"""

import asyncio
import enum
import time
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager, asynccontextmanager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from ..errors import Drift
from .asks import is_change
from .effect import Effect
from .scope import Scope

_GATHER = 0.05
"""Calls that a retry starts within this long of each other count as parallel."""
_POLL = 0.005
_STILL_AHEAD = (
    "Not done: another action must go first, and is still under way or awaits its approval. "
    "Ask again once that has its answer."
)


class Rank(enum.Enum):
    NONE = enum.auto()
    """Nothing is owed. It neither waits by rank nor is waited for."""
    ACCOUNTS = enum.auto()
    """A keep, a cancel, or a claim that meets or changes an inherited effect. Charges may need what it makes."""
    LENT = enum.auto()
    """The guard of such a claim makes it, and it may be granted."""
    MIXED = enum.auto()
    """A batch that meets some effects, and asks for others that have needs."""
    CHANGES = enum.auto()
    """A change that has needs, and so may pay for what another call is refused."""
    SAME_KIND = enum.auto()
    OTHER_KIND = enum.auto()


@dataclass(eq=False)
class Place:
    rank: Rank
    kinds: frozenset[str] = frozenset()
    in_guard: bool = False
    calling: bool = False
    """It is a swap or an amendment that has been granted."""
    lends: bool = False
    """Its guard has made a call, which cannot wait for it."""
    change: Effect | None = None
    """Its effect, if that may replace, swap or amend another."""
    guard: "Place | None" = None
    """That of the call whose guard makes this one."""
    after: frozenset["Place"] = frozenset()
    """The earlier calls that may change what it needs."""

    def with_guards(self) -> list["Place"]:
        return [self] if self.guard is None else [self, *self.guard.with_guards()]


def _may_change(change: Effect, needed: pb.Intent | None) -> bool:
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
    def __init__(self, inherited: Iterable[Claim], patience: float) -> None:
        self.owed = {c.token: c for c in inherited if c.state != "duplicate"}
        """The inherited claims that are not accounted for."""
        self.observed = False
        """Observe-only mode holds back no call for another."""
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

    def _rank_all(self, effects: Sequence[Effect]) -> Rank:
        """A batch ranks as its first effect in the order, unless it is mixed."""
        if not self.owed:
            return Rank.NONE
        ranks = list(map(self._rank, effects))
        first = min(ranks, key=lambda one: one.value)
        may_pay = any(rank is not Rank.ACCOUNTS and e.request.needs for rank, e in zip(ranks, effects, strict=True))
        return Rank.MIXED if first is Rank.ACCOUNTS and may_pay else first

    def _place_of(self, effects: Sequence[Effect], guard: Place | None) -> Place:
        """A guard's own call cannot wait for the guard's place, so it shares that."""
        place = Place(self._rank_all(effects), frozenset(effect.intent.kind.casefold() for effect in effects))
        place.change = None if self.observed else next(filter(is_change, effects), None)
        if guard is not None and guard in self._places:
            place.guard = guard
            if guard.rank not in (Rank.NONE, Rank.OTHER_KIND) and place.rank not in (Rank.NONE, Rank.ACCOUNTS):
                guard.lends = True
                place.rank, place.kinds = Rank.LENT if guard.rank is Rank.ACCOUNTS else guard.rank, guard.kinds
        if needed := [need.intent for effect in effects for need in effect.request.needs]:
            place.after = frozenset(
                other
                for other in self._places.copy().difference(place.with_guards())
                if other.change is not None and any(_may_change(other.change, intent) for intent in needed)
            )
        return place

    def _ahead_of(self, own: Place) -> list[Place]:
        if own.rank in (Rank.NONE, Rank.ACCOUNTS):
            return [change for change in own.after if change in self._places]
        places = list(self._places)
        paying = [place for place in places if place.rank in (Rank.MIXED, Rank.CHANGES)]
        changing = {kind for place in paying for kind in place.kinds}

        def yields(one: Place, other: Place) -> bool:
            match one.rank, other.rank:
                case _, Rank.NONE:
                    return False
                case Rank.LENT, Rank.ACCOUNTS:
                    return not other.lends
                case Rank.SAME_KIND, Rank.MIXED | Rank.CHANGES:
                    return not one.kinds.isdisjoint(other.kinds)
                case Rank.SAME_KIND, Rank.ACCOUNTS if not other.after.isdisjoint(paying):
                    # That repeat waits for a change, which may itself wait for this call's refusal.
                    return not one.kinds.isdisjoint(other.kinds)
                case Rank.MIXED | Rank.CHANGES, Rank.SAME_KIND:
                    return changing.isdisjoint(other.kinds)
            return other.rank.value < one.rank.value

        # A change cannot yield to the calls that need it, or to any that wait for those. Nor can its guard's calls.
        changes = own.with_guards()
        behind = [place for place in places if not place.after.isdisjoint(changes)]
        others = set(places).difference(behind)
        while behind and others:
            first = behind.pop()
            waiting = [place for place in others if first in place.after or yields(place, first)]
            behind += waiting
            others.difference_update(waiting)
        return [place for place in places if place in own.after or (place in others and yields(own, place))]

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

    def claiming(self, scope: Scope, guard: Place | None, *effects: Effect) -> AbstractAsyncContextManager[Place]:
        """Goes around a claim. `guard` is the place of its own guard, or of the guard that makes the call."""
        if guard is not None and not guard.in_guard and not guard.calling and guard in self._places:
            return self._in_order(scope, guard)
        return self._in_order(scope, self._place_of(effects, guard))

    @asynccontextmanager
    async def _in_order(self, scope: Scope, place: Place) -> AsyncIterator[Place]:
        with self._held(place):
            if place.rank not in (Rank.NONE, Rank.ACCOUNTS):
                await scope.wait(asyncio.sleep(_GATHER))
            limit = time.monotonic() + self._patience  # A guard or a tool may itself be waiting for this call.
            while ahead := self._ahead_of(place):
                if time.monotonic() > limit and any(other.in_guard or other.calling for other in ahead):
                    why = "a parallel call must go first, and has outlasted the step's patience"
                    raise Drift(why, advice=_STILL_AHEAD)
                await scope.wait(asyncio.sleep(_POLL))
            yield place

    @contextmanager
    def calling(self, place: Place) -> Iterator[None]:
        """Keeps the place of a granted change whose base still stands during its call, for the calls that need that."""
        place.rank, place.calling = Rank.NONE, True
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
