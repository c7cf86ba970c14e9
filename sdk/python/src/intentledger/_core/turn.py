"""A turn: the tool calls that a model asks for at once.

A framework runs each call by itself, on a thread or as a task. Each stops before its first request to the ledger,
until all the others have stopped there too or have ended. By then every approval has been given or refused. The
ledger judges the whole turn dry, and sorts it into waves. The waves go one after another, up to the first failure.
"""

import asyncio
import math
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from ..errors import Invalid, LedgerError, NotFound, Refused, Undone, Withheld
from .asks import Ask, turn_call
from .attempt import AttemptState
from .call import Unsent
from .claim import patiently
from .cluster import error_of
from .resolve import adopt, adopt_inherited
from .scope import Scope

# A framework that limits its concurrency starts a call only when another has ended, and does not say so.
# These are how long a turn waits for a call to start before it takes that to be the case.
_START_WAIT = 0.25
"""For a call that the turn can go on without."""
_LONG_START_WAIT = 2.0
"""For one that it cannot, so that the turn is then withheld."""


class Phase(Enum):
    QUEUED = auto()
    """The framework has not started the call."""
    RUNNING = auto()
    """Its arguments are being checked, or its approval is being sought."""
    READY = auto()
    """It has said what it asks for, and waits for the turn."""
    SENDING = auto()
    ENDED = auto()


class Unapproved(Withheld):
    """The calls of a turn could not all be approved at one moment."""

    _advice = "Not done: the actions of this turn could not be approved together. Ask for them again, one at a time."

    def __init__(self, message: str = "not sent, because the rest of its turn was not approved in time") -> None:
        super().__init__(message)


@dataclass(eq=False)
class Member:
    """One tool call. The thread that runs it moves it on, and the core reads it."""

    id: str | None
    tool: str
    protected: bool
    """False for a plain tool, which may still call a protected function or run another agent."""
    asks: Sequence[Ask] = ()
    """What its arguments say that it will ask for, and from READY on what it does ask for."""
    guarded: bool = False
    """Something may still refuse it once it has started."""
    phase: Phase = Phase.QUEUED
    failed: bool = False
    pause: BaseException | None = None
    """The exception by which it paused the run. The rest of its turn raises that too, and runs again on the resume."""
    wave: float = math.inf
    turn: "Turn" = field(init=False)

    def move(self, phase: Phase) -> None:
        self.phase = phase
        self.turn.changed()

    def fail(self) -> None:
        """A sub-agent's failure also stops the turn that it was called in."""
        self.failed = True
        self.turn.changed()
        if self.turn.parent is not None:
            self.turn.parent.fail()

    @property
    def under_way(self) -> bool:
        """It has yet to say what it asks for, or to end."""
        return self.phase in (Phase.QUEUED, Phase.RUNNING)


class Turn:
    def __init__(self, members: Iterable[Member], parent: Member | None) -> None:
        """`parent` is the tool call that runs this turn's agent, if that is a sub-agent."""
        self.members, self.parent = list(members), parent
        for member in self.members:
            member.turn = self
        self.stop: BaseException | None = None
        """What each call raises, if the turn may not go."""
        self._exceptions: dict[Member, LedgerError | None] = {}
        """The calls that raise their own refusals instead, and with None those that go on since they send nothing."""
        self._judging, self._judged = asyncio.Lock(), False
        self._wakers: set[Callable[[], object]] = set()

    def changed(self) -> None:
        """Safe on any thread."""
        for wake in list(self._wakers):
            with suppress(RuntimeError):  # The client has been closed.
                wake()

    async def admit(self, a: AttemptState, scope: Scope, member: Member, asks: Sequence[Ask]) -> None:
        """Returns when it is the member's time to send. Its later protected calls do not wait again."""
        if member.phase is not Phase.ENDED:
            member.asks = asks if member.under_way else [*member.asks, *asks]
        if member.phase is Phase.SENDING:
            return
        if member.under_way:
            member.move(Phase.READY)
        stop = await self._stop_of(a, scope, member) if member.phase is Phase.READY else None
        if member.phase is Phase.ENDED:  # Its framework has stopped waiting for it, and has told the model so.
            stop = _withheld()
        if stop is not None:
            raise stop if isinstance(stop, LedgerError) else Unsent(stop)
        member.move(Phase.SENDING)

    async def earlier_pause(self, a: AttemptState, scope: Scope, member: Member) -> BaseException | None:
        """Waits until the calls before the member have had their approvals. Returns the first pause among them."""
        earlier = self.members[: self.members.index(member)]
        await self._wait(scope, lambda: [_long_limit(a, m) for m in earlier if m.under_way])
        return next((m.pause for m in earlier if m.pause and not isinstance(m.pause, Withheld)), None)

    async def _stop_of(self, a: AttemptState, scope: Scope, member: Member) -> BaseException | None:
        await scope.wait(self._judging.acquire())
        try:
            if not self._judged:  # The first member to get here judges the turn for all.
                self.stop = self.stop or await self._judge(a, scope)
                self._judged = True
        finally:
            self._judging.release()
        if self.stop is not None:
            return self._exceptions.get(member, self.stop)
        others = [m for m in self.members if m is not member]

        def awaited() -> list[float]:
            earlier = [m for m in others if m.wave < member.wave and m.phase is not Phase.ENDED]
            return [] if _stop_among(others) else [_long_limit(a, m) for m in earlier]

        return _stop_among(others) if await self._wait(scope, awaited) else Unapproved()

    async def _judge(self, a: AttemptState, scope: Scope) -> BaseException | None:
        """Returns what stops the turn, if anything does."""

        def limit(member: Member) -> float:
            return _long_limit(a, member) if self._is_needed(member) else _START_WAIT

        await self._wait(scope, lambda: [limit(m) for m in self.members if m.under_way])
        if stop := _stop_among([m for m in self.members if m.phase is Phase.ENDED]):
            return stop
        if any(m.under_way and self._is_needed(m) for m in self.members):
            return Unapproved()
        asking = [(m, ask) for m in self.members if m.phase is not Phase.ENDED for ask in m.asks]
        try:
            if self.parent is not None:
                await self.parent.turn.admit(a, scope, self.parent, [ask for _, ask in asking])
            return await self._dry_run(a, scope, asking)
        except Unsent as paused:
            return paused.error
        except (Refused, Invalid, NotFound) as refusal:
            return refusal

    def _is_needed(self, member: Member) -> bool:
        """Whether the turn cannot be judged while this call is under way.

        A queued call's arguments can stand in for it, if nothing may refuse it later. But a queue keeps its
        order, so a call that a later one has overtaken is not in one. A plain tool that has not started may be
        meant for another node, or may have ended before a pause.
        """
        if member.phase is Phase.RUNNING:
            return True
        overtaken = any(m.phase is Phase.READY for m in self.members[self.members.index(member) + 1 :])
        return member.protected and (member.guarded or not member.asks or overtaken)

    async def _dry_run(self, a: AttemptState, scope: Scope, asking: list[tuple[Member, Ask]]) -> LedgerError | None:
        """Gives each member its wave, or its refusal."""
        for member, _ in asking:
            member.wave = 0
        if len({member for member, _ in asking}) < 2:  # The real request is as good as a dry one.
            return None
        await adopt_inherited(a, scope)
        request = pb.CheckTurnRequest(attempt=a.ref, calls=[turn_call(ask) for _, ask in asking], seen=a.seen)
        answer = await patiently(a, scope, request, pb.CheckTurnResponse)
        for (member, _), verdict in zip(asking, answer.verdicts, strict=True):
            member.wave = max(member.wave, verdict.wave)
            if verdict.code and not self._exceptions.get(member):
                self._exceptions[member] = _refusal(a, verdict)
            elif verdict.answer is not None and verdict.answer.differs and member.protected and len(member.asks) == 1:
                self._exceptions[member] = None  # It is only handed the effect that stands in its place.
        if not answer.passes:
            return _withheld()
        for (member, _), verdict in zip(asking, answer.verdicts, strict=True):
            repeated = None if verdict.answer is None or verdict.answer.granted else verdict.answer.claim
            if member.phase is Phase.QUEUED and repeated is not None and repeated.token in a.drift.owed:
                # Its wave is first, or the others would be refused as Drift. But it cannot start until they end.
                await adopt(a, scope, repeated.token)
                member.wave = math.inf
        return None

    async def _wait(self, scope: Scope, limits: Callable[[], list[float]]) -> bool:
        """Waits until `limits` is empty. False if nothing in the turn has changed for the longest of them."""
        loop, change = asyncio.get_running_loop(), asyncio.Event()

        def wake() -> None:
            loop.call_soon_threadsafe(change.set)

        async def changes_within(seconds: float) -> bool:
            with suppress(TimeoutError):
                await asyncio.wait_for(change.wait(), seconds)
            return change.is_set()

        self._wakers.add(wake)
        try:
            while awaited := limits():
                if not await scope.wait(changes_within(max(awaited))):
                    return not limits()
                change.clear()
            return True
        finally:
            self._wakers.remove(wake)


def _long_limit(a: AttemptState, member: Member) -> float:
    # Little patience with the ledger must not mean little with a tool of the same turn.
    return _LONG_START_WAIT if member.phase is Phase.QUEUED else max(a.step.patience, _LONG_START_WAIT)


def _stop_among(members: Sequence[Member]) -> BaseException | None:
    if any(m.failed for m in members):
        return _withheld()
    return next((m.pause for m in members if m.pause is not None), None)


def _refusal(a: AttemptState, verdict: pb.TurnVerdict) -> LedgerError:
    error = error_of(wire.Error(code=verdict.code, message=verdict.message, refusal=verdict.refusal))
    if isinstance(error, Undone):
        error.task, error.step = a.step.task, a.step.name
    return error


def _withheld() -> Withheld:
    return Withheld("not sent, because another call of the same turn failed or was refused")
