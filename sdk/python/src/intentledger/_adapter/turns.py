"""Makes a turn of the calls in a model's message, and records those that end without their protected call."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from .._base import BaseAttempt
from .._core.asks import Ask, Cancel, Keep, failure, is_change
from .._core.attempt import AttemptState
from .._core.question import Edit
from .._core.record import Entry
from .._core.turn import Member, Phase, Turn, Unapproved
from .._gen.intentledger.v1 import ledger_pb as pb
from .._protect import has_guard, plan_of
from .._tool_call import tool_call_of
from .arguments import normalized
from .tools import CANCELS, keep_effect


class Planned(NamedTuple):
    """A call that a model has asked for."""

    id: str | None
    tool: str
    function: object
    """The Python function behind the tool, if there is one."""
    arguments: Callable[[], Mapping[str, Any]]
    """Gives them as the function would get them."""
    written: str
    """The arguments as the model wrote them."""
    guarded: bool = False
    """The framework may refuse it as it starts."""
    answered: bool = False
    """It will not run, since it already has its answer."""
    refused: bool = False
    """It will not run, since it is malformed, was rejected or has already failed."""
    rejected: bool = False
    """It is refused because a person said no."""
    deferred: bool = False
    """The framework has said that it starts only once others have ended."""
    edited: str = ""
    """The arguments that a person has put in the place of these."""
    pause: BaseException | None = None
    """It will not run until it is approved. The rest of its turn raises this."""


def is_protected(function: object) -> bool:
    return plan_of(function) is not None or function in (keep_effect, *CANCELS)


def member_of(attempt: BaseAttempt, call: Planned) -> Member:
    member = Member(call.id, call.tool, is_protected(call.function), failed=call.refused, pause=call.pause)
    member.guarded = call.guarded or has_guard(call.function)
    member.rejected, member.deferred = call.rejected, call.deferred
    member.written = normalized(call.written)
    member.reuses_id = (call.tool, call.id) in attempt._state.calls.dropped
    if call.answered or call.refused or call.pause:
        member.phase = Phase.ENDED
    # It may not be foreseeable, as when a middleware adds an argument. The turn then waits for it to start.
    with suppress(Exception):
        member.asks = _asks(attempt, call)
        member.planned = plan_of(call.function), call.arguments()
    member.edit = Edit(member.asks, call.edited) if call.edited else None
    return member


def _asks(attempt: BaseAttempt, call: Planned) -> list[Ask]:
    if plan := plan_of(call.function):
        return [attempt._effect(*plan(call.arguments()))]
    if call.function is keep_effect:
        return [Keep(call.arguments()["token"])]
    return [Cancel(call.arguments()["token"])] if call.function in CANCELS else []


def turn_of(attempt: BaseAttempt, calls: Sequence[Planned], parent: Member | None) -> Turn:
    attempt._state.calls.by_adapter = True
    turn = Turn([member_of(attempt, call) for call in calls], parent)
    if parent is not None:
        parent.inner += turn.members
    if parent is not None and any(call.refused for call in calls):
        parent.fail()
    if parent is not None and any(call.pause for call in calls):
        parent.pause = Unapproved()
    return turn


def enclosing_call(attempt: BaseAttempt) -> Member | None:
    """The tool call that runs this agent, if it is a sub-agent."""
    call = tool_call_of(attempt._state)
    return None if call is None else call.member


def record_failure(a: AttemptState, member: Member, *, waiting: bool = False, place: object = None) -> None:
    """For a tool call that did not give the model its effects, though no protected call has said so."""
    outcomes = [outcome for outcome in map(failure, member.asks) if outcome is not None]
    if member.protected and not member.asks:
        outcomes.append(pb.CallOutcome(end=pb.CallEnd.FAILED))
    change = any(map(is_change, member.asks))
    for outcome in outcomes:
        a.calls.add(Entry(outcome, member.tool, member.id, change, waiting), place or a.calls.locate())


def end(a: AttemptState, member: Member, *, failed: bool = False, pause: BaseException | None = None) -> None:
    """Marks a tool call as over. A protected one that never came to its claim has failed, whatever it answered."""
    if member.phase is Phase.ENDED:
        return
    if failed:
        _drop_answers_within(a, member)
    if pause is not None:
        member.pause = pause
        record_failure(a, member, waiting=True)
        if member.turn.parent is not None:
            member.turn.parent.pause = Unapproved()
    elif (failed or (member.protected and member.under_way)) and not member.failed:
        record_failure(a, member)
        member.fail()
    member.move(Phase.ENDED)


def sub_agent_cut_off(a: AttemptState, parent: Member | None) -> None:
    """The tool that ran the agent has failed, as if it had raised, though it returns half an answer."""
    if parent is not None:
        record_failure(a, parent)
        parent.fail()
        _drop_answers_within(a, parent)


def _drop_answers_within(a: AttemptState, failed: Member) -> None:
    """A sub-agent that has failed tells nobody what its calls were answered."""
    for member in failed.inner:
        a.calls.dropped.add((member.tool, member.id))
        _drop_answers_within(a, member)


class Turns:
    """The turns of one run of an agent, under a framework that shows each message of the model."""

    def __init__(self, attempt: BaseAttempt) -> None:
        self.attempt, self.parent = attempt, enclosing_call(attempt)
        self.current: Turn | None = None
        self._resumed = False

    def open(self, calls: Sequence[Planned], *, resumed: bool = False) -> Turn:
        """With `resumed`, the calls are from before a pause, and those that will not run are already on record."""
        self.current, self._resumed = turn_of(self.attempt, calls, self.parent), resumed
        if resumed:
            return self.current
        self.attempt._state.calls.stop_waiting()
        for member in self.current.members:
            if member.failed or member.pause:
                record_failure(self.attempt._state, member, waiting=member.pause is not None)
        return self.current

    def join(self, call: Planned) -> Member:
        """Marks a call as started."""
        members = [] if self.current is None else [m for m in self.current.members if m.id == call.id]
        if not members:  # The framework itself makes it, such as for a tool that runs a model's code.
            members = turn_of(self.attempt, [call], enclosing_call(self.attempt)).members
        member = next((m for m in members if m.under_way), members[0])
        if member.phase is Phase.QUEUED:
            member.move(Phase.RUNNING)
            if self._resumed:
                self.attempt._state.calls.resumed(call.id)
        return member

    def close(self) -> None:
        """The run has gone on from its turn, so a protected call that has not started never will."""
        for member in [] if self.current is None else self.current.members:
            if member.protected and member.under_way:
                end(self.attempt._state, member)
        self.current = None
