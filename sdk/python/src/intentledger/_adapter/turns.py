"""Finds the turn that a tool call belongs to. Frameworks run each call by itself, on a thread or as a task."""

import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from .._base import BaseAttempt
from .._core.attempt import AttemptState
from .._core.turn import Member, Turn
from .._protect import plan_of
from ..errors import Invalid, Refused
from .calls import cancel_effect, keep_effect


class Planned(NamedTuple):
    """A call that a model has asked for."""

    id: str | None
    function: object
    """The Python function behind the tool, if there is one."""
    arguments: Callable[[], Mapping[str, Any]]
    """Gives them as the function would get them."""
    blocked: Exception | None = None
    """Why it will not start: it awaits an approval, or was denied one. A framework's pause here pauses the rest."""

    @property
    def claims(self) -> bool:
        return plan_of(self.function) is not None


_lock = threading.Lock()
_turns: WeakKeyDictionary[AttemptState, dict[tuple[str | None, ...], dict[str | None, Member]]] = WeakKeyDictionary()
"""The turns of which some member has yet to start, by the ids of their calls."""
_refusals: WeakKeyDictionary[AttemptState, Refused] = WeakKeyDictionary()


def refuse_next_turn(state: AttemptState, refusal: Refused) -> None:
    """For calls that the model chose before a pause, and without knowing what it is now told."""
    _refusals[state] = refusal


def _take_refusal(state: AttemptState, calls: Sequence[Planned]) -> Refused | None:
    return _refusals.pop(state, None) if any(call.claims for call in calls) else None


def join(attempt: BaseAttempt, own: str | None, calls: Sequence[Planned], *, in_order: bool = False) -> Member:
    """Marks a call as started, and returns its part in the turn of `calls`."""
    key = tuple(call.id for call in calls)
    if own not in key or len(key) == 1:
        alone = Member(protected=True, started=True)
        Turn([alone], _take_refusal(attempt._state, calls))
        return alone
    with _lock:
        turns = _turns.setdefault(attempt._state, {})
        if key not in turns or turns[key][own].started:  # The second is a turn that is being retried.
            turns[key] = {call.id: foresee(attempt, call) for call in calls}
            Turn(turns[key].values(), _take_refusal(attempt._state, calls), in_order=in_order)
        member = turns[key][own]
        member.started = True
        if all(m.started or m.ended for m in member.turn.members):
            del turns[key]
    return member


def foresee(attempt: BaseAttempt, call: Planned) -> Member:
    if (plan := plan_of(call.function)) is None:
        return Member(protected=call.function in (keep_effect, cancel_effect), ended=call.blocked is not None)
    member = Member(protected=True, ended=call.blocked is not None, failure=call.blocked)
    # This matters only for a call that is queued behind the others. If it cannot be foreseen, say because
    # its intent needs an injected argument, it is judged when it comes.
    with suppress(Exception):
        try:
            member.effect = attempt._effect(*plan(call.arguments()))
        except Invalid as error:
            member.failure = error
    return member
