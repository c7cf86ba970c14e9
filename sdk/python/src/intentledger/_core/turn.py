"""A turn: the tool calls that a model asks for at once. docs/turns.md has the rules.

A framework runs each call by itself, on a thread or as a task. Each stops before its first request to the ledger,
until all the others have stopped there too or have ended. By then every approval has been given or refused. The turn
is then stored, and all its calls are sent at once. The ledger holds them to their order, and stops at a failure.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from enum import Enum, auto

import xxhash

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from ..errors import Drift, Invalid, LedgerError, NotFound, Refused, Undone, Withheld
from .asks import Ask, turn_call
from .attempt import AttemptState
from .briefed import keep_briefed
from .call import Unsent
from .claim import patiently
from .cluster import error_of
from .effect import Effect
from .ids import new_id
from .question import Edit, mark_edit
from .resolve import adopt_inherited
from .scope import Scope, spawn
from .wait import MIN_ROUND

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
    """It has said what it asks for, and waits for the others."""
    SENDING = auto()
    ENDED = auto()


class Unapproved(Withheld):
    """The calls of a turn could not all be approved at one moment."""

    _advice = "Not done: the actions of this turn could not be approved together. Ask for them again, one at a time."

    def __init__(self, message: str = "not sent, because the rest of its turn was not approved in time") -> None:
        super().__init__(message)


def call_name(id: str | None) -> str:
    """What the ledger knows a tool call by. Some models give no ids, and some give very long ones."""
    return id if id and id.isascii() and len(id) <= 200 else xxhash.xxh3_64_hexdigest(ascii(id).encode())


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
    deferred: bool = False
    """Its framework has said that it starts only once others have ended."""
    edit: Edit | None = None
    """Set if its arguments are no longer the model's."""
    delegates: bool = False
    """It runs another agent."""
    written: str = ""
    """Its arguments as the model wrote them, as normalized JSON."""
    planned: tuple[object, Mapping[str, object]] | None = None
    """The plan of its protected function, and the arguments that `asks` was foreseen from."""
    phase: Phase = Phase.QUEUED
    failed: bool = False
    rejected: bool = False
    """It has failed because a person said no."""
    pause: BaseException | None = None
    """The exception by which it paused the run. The rest of its turn raises that too, and runs again on the resume."""
    reuses_id: bool = False
    """A call whose answer was dropped had the same tool and id, as when each model numbers its calls from 0."""
    inner: list["Member"] = field(default_factory=list)
    """The calls of the agents that it runs."""
    name: str = field(init=False)
    """Its id in the ledger."""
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

    @property
    def open_ended(self) -> bool:
        """It may make several protected calls, as a guard may, so the ledger cannot see when it has ended."""
        return self.guarded or not self.protected or len(self.asks) != 1

    @property
    def end(self) -> pb.TurnCallEnd:
        if self.failed or self.pause is not None:
            return pb.TurnCallEnd.REJECTED if self.rejected else pb.TurnCallEnd.FAILED
        return pb.TurnCallEnd.DONE if self.phase is Phase.ENDED else pb.TurnCallEnd.UNSPECIFIED

    def turn_calls(self) -> list[pb.TurnCall]:
        calls = [turn_call(ask) for ask in self.asks] or [pb.TurnCall()]
        for call in calls:
            call.id, call.open_ended, call.edited = self.name, self.open_ended, self.delegates
            call.queued = self.phase is Phase.QUEUED
        return calls


class Turn:
    def __init__(self, members: Iterable[Member], parent: Member | None) -> None:
        """`parent` is the tool call that runs this turn's agent, if that is a sub-agent."""
        self.members, self.parent = list(members), parent
        names: set[str] = set()
        for at, member in enumerate(self.members):
            name = call_name(member.id)
            member.turn, member.name = self, f"{name}#{at}" if name in names else name
            names.add(name)
        self.approval = ""
        """The id of the paused turn that this one carries on."""
        self.stop: BaseException | None = None
        """What each call raises, if the turn may not be opened."""
        self._id = ""
        """Empty unless the ledger has stored the turn. A lone call needs none."""
        self._refusals: dict[Member, LedgerError] = {}
        self._waves: dict[Member, int] = {}
        """Of the stored calls whose ends the ledger may still have to hear of. They show who waits for whom."""
        self._stalled = self._opened = False
        self._opening, self._reporting = asyncio.Lock(), asyncio.Lock()
        self._wakers: set[Callable[[], object]] = set()

    def changed(self) -> None:
        """Safe on any thread."""
        for wake in list(self._wakers):
            with suppress(RuntimeError):  # The client has been closed.
                wake()

    async def admit(self, a: AttemptState, scope: Scope, member: Member, asks: Sequence[Ask]) -> Member | None:
        """Returns when the member may send. The result is the stored call that it sends as, which may be its parent."""
        if member.under_way:
            # A guard's own call comes first, and is no edit of the call that was approved.
            if not (self.approval and member.asks and a.guards.is_running((member.tool, member.id))):
                member.asks = asks
            member.move(Phase.READY)
        elif member.phase is not Phase.ENDED:
            member.asks = [*member.asks, *asks]
        stop = await self._stop_of(a, scope, member) if member.phase is Phase.READY else None
        if member.phase is Phase.ENDED:  # Its framework has stopped waiting for it, and has told the model so.
            stop = Withheld("not sent, because its framework has stopped waiting for it")
        if not member.protected and isinstance(stop, Exception) and stop is self._pause():
            for effect in (ask for ask in asks if isinstance(ask, Effect)):
                a.guards.waits(effect, (member.tool, member.id), stop)
        if stop is not None:
            raise _raisable(stop)
        member.move(Phase.SENDING)
        if not self._id:
            return await self._admit_parent(a, scope, asks)
        await self._report(a, scope)
        return member

    async def earlier_pause(self, a: AttemptState, scope: Scope, member: Member) -> BaseException | None:
        """Waits until the calls before the member have had their approvals. Returns the first pause among them."""
        earlier = self.members[: self.members.index(member)]
        await self._wait(scope, lambda: [_long_limit(a, m) for m in earlier if m.under_way and not m.deferred])
        return next((m.pause for m in earlier if m.pause and not isinstance(m.pause, Withheld)), None)

    async def _admit_parent(self, a: AttemptState, scope: Scope, asks: Sequence[Ask]) -> Member | None:
        if self.parent is None:
            return None
        self.parent.delegates = True  # A yes to running an agent names no terms. That agent's model chooses them.
        return await self.parent.turn.admit(a, scope, self.parent, asks)

    async def _stop_of(self, a: AttemptState, scope: Scope, member: Member) -> BaseException | None:
        await scope.wait(self._opening.acquire())
        try:
            if not self._opened:  # The first member to get here opens the turn for all.
                self.stop = self.stop or await self._gather(a, scope) or await self._open(a, scope)
                self._opened = True
        finally:
            self._opening.release()
        return self.stop or self._refusals.get(member)

    async def _gather(self, a: AttemptState, scope: Scope) -> BaseException | None:
        """Waits for the calls to say what they ask for. Returns what keeps the turn from being opened, if anything."""

        def limit(member: Member) -> float:
            return _long_limit(a, member) if self._is_needed(member) else _START_WAIT

        def is_awaited(member: Member) -> bool:
            return member.phase is Phase.RUNNING or (member.phase is Phase.QUEUED and not member.deferred)

        await self._wait(scope, lambda: [limit(m) for m in self.members if is_awaited(m)])
        if any(m.failed for m in self.members):
            return None
        return self._pause() or (
            Unapproved() if any(is_awaited(m) and self._is_needed(m) for m in self.members) else None
        )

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

    def _pause(self) -> BaseException | None:
        return next((m.pause for m in self.members if m.pause is not None), None)

    async def _open(self, a: AttemptState, scope: Scope) -> BaseException | None:
        """Stores the turn. Returns what refuses all of it, if anything does."""
        stored = [m for m in self.members if m.end != pb.TurnCallEnd.DONE]
        if not self.approval and len(stored) < 2 and not any(m.failed for m in stored):
            return None
        asks = [ask for member in stored for ask in member.asks]
        try:
            # An approved call is best refused in its own turn, where the ledger learns its terms for the next question.
            is_alone = self.approval and self.parent is not None and len(self.parent.turn.members) == 1
            has_failed = any(m.failed for m in stored)
            within = None if has_failed else await self._admit_parent(a, scope, () if is_alone else asks)
            await adopt_inherited(a, scope)
            async with sending(a, scope, within) as ref:
                await self._store(a, scope, stored, ref)
                drifts = [refusal for refusal in self._refusals.values() if isinstance(refusal, Drift)]
                if drifts and await keep_briefed(a, scope, drifts, asks):
                    await self._store(a, scope, stored, ref)
        except Unsent as paused:
            return paused.error
        except (Refused, Invalid, NotFound) as refusal:
            return refusal
        return None

    async def _store(self, a: AttemptState, scope: Scope, stored: list[Member], within: pb.TurnRef | None) -> None:
        calls = [(member, call) for member in stored for call in member.turn_calls()]
        unedited = [ask for member in stored for ask in (member.edit.unedited if member.edit else member.asks)]
        for member, call in calls:
            if member.edit and self.approval:
                await mark_edit(a, scope, call, member.edit, unedited)
            call.end = member.end if member.failed else pb.TurnCallEnd.UNSPECIFIED
        request = pb.OpenTurnRequest(attempt=a.ref, request_id=new_id(), seen=a.seen, within=within)
        request.calls, request.approval = [call for _, call in calls], self.approval
        wait = a.wait(scope)
        answer = await patiently(a, scope, request, pb.OpenTurnResponse)
        while not answer.turn and not wait.over():  # Its refusals may pass.
            await scope.wait(asyncio.sleep(MIN_ROUND))
            answer = await patiently(a, scope, request, pb.OpenTurnResponse)
        self._id, self._refusals, self._waves = answer.turn, {}, {}
        for (member, _), verdict in zip(calls, answer.verdicts, strict=True):
            if answer.passes:
                self._waves[member] = verdict.wave
            # A refusal of its own tells the model more than that it was withheld.
            if verdict.code and (member not in self._refusals or isinstance(self._refusals[member], Withheld)):
                self._refusals[member] = _refusal(a, verdict)

    async def _report(self, a: AttemptState, scope: Scope, stalled: Sequence[Member] = ()) -> None:
        """Tells the ledger of the ends that it cannot see. The calls that have yet to go do that, if there are any."""
        await scope.wait(self._reporting.acquire())
        try:
            for member in list(self._waves):
                if end := pb.TurnCallEnd.FAILED if member in stalled else member.end:
                    if end != pb.TurnCallEnd.DONE or member.open_ended:
                        await end_call(a, scope, self._id, member.name, end)
                    del self._waves[member]
        finally:
            self._reporting.release()

    async def _attend(self, a: AttemptState, member: Member) -> None:
        """Runs while a call waits at the ledger. It gives up on those ahead once they have stopped moving."""
        scope = Scope()

        def ahead() -> list[Member]:
            first = min(self._waves.values(), default=0)
            return [m for m, wave in self._waves.items() if wave == first < self._waves.get(member, 0)]

        def limits() -> list[float]:
            return [] if any(m.end for m in self._waves) else [_long_limit(a, m) for m in ahead()]

        while ahead():
            moved = await self._wait(scope, limits)
            self._stalled = self._stalled or not moved
            await self._report(a, scope, () if moved else ahead())

    @asynccontextmanager
    async def sending(self, a: AttemptState, scope: Scope, member: Member) -> AsyncIterator[pb.TurnRef]:
        async def attend() -> None:
            try:
                await self._attend(a, member)
            except LedgerError as error:  # The call could wait for ever.
                scope.cancel(error)

        attendant = spawn(attend())
        try:
            yield pb.TurnRef(turn=self._id, call=member.name)
        except Withheld:
            if (pause := self._pause()) is not None and not any(m.failed for m in self.members):
                raise _raisable(pause) from None
            if self._stalled:
                raise Unapproved from None
            raise
        finally:
            attendant.cancel()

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


def sending(a: AttemptState, scope: Scope, stored: Member | None) -> AbstractAsyncContextManager[pb.TurnRef | None]:
    """Goes around the requests of a call that `admit` has let in, and gives the reference that they carry."""
    return nullcontext() if stored is None else stored.turn.sending(a, scope, stored)


async def end_call(a: AttemptState, scope: Scope, turn: str, name: str, end: pb.TurnCallEnd) -> None:
    request = pb.EndTurnCallRequest(attempt=a.ref, call=pb.TurnRef(turn=turn, call=name), end=end)
    await a.do(scope, request, pb.EndTurnCallResponse)


def _long_limit(a: AttemptState, member: Member) -> float:
    # Little patience with the ledger must not mean little with a tool of the same turn.
    return _LONG_START_WAIT if member.phase is Phase.QUEUED else max(a.step.patience, _LONG_START_WAIT)


def _raisable(stop: BaseException) -> Exception:
    return stop if isinstance(stop, LedgerError) else Unsent(stop)


def _refusal(a: AttemptState, verdict: pb.TurnVerdict) -> LedgerError:
    error = error_of(wire.Error(code=verdict.code, message=verdict.message, refusal=verdict.refusal))
    if isinstance(error, Undone):
        error.task, error.step = a.step.task, a.step.name
    return error
