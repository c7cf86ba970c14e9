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
from ..errors import Invalid
from .calls import cancel_effect, keep_effect


class Planned(NamedTuple):
    """A call that a model has asked for."""

    id: str | None
    function: object
    """The Python function behind the tool, if there is one."""
    arguments: Callable[[], Mapping[str, Any]]
    """Gives them as the function would get them."""


_lock = threading.Lock()
_turns: WeakKeyDictionary[AttemptState, dict[tuple[str | None, ...], dict[str | None, Member]]] = WeakKeyDictionary()
"""The turns of which some member has yet to start, by the ids of their calls."""


def join(attempt: BaseAttempt, own: str | None, calls: Sequence[Planned]) -> Member:
    """Marks a call as started, and returns its part in the turn of `calls`."""
    key = tuple(call.id for call in calls)
    if own not in key or len(key) == 1:
        alone = Member(protected=True, started=True)
        Turn([alone])
        return alone
    with _lock:
        turns = _turns.setdefault(attempt._state, {})
        if key not in turns or turns[key][own].started:  # The second is a turn that is being retried.
            turns[key] = {call.id: foresee(attempt, call) for call in calls}
            Turn(turns[key].values())
        member = turns[key][own]
        member.started = True
        if all(m.started for m in member.turn.members):
            del turns[key]
    return member


def foresee(attempt: BaseAttempt, call: Planned) -> Member:
    if (plan := plan_of(call.function)) is None:
        return Member(protected=call.function in (keep_effect, cancel_effect))
    member = Member(protected=True)
    # This matters only for a call that is queued behind the others. If it cannot be foreseen, say because
    # its intent needs an injected argument, it is judged when it comes.
    with suppress(Exception):
        try:
            member.effect = attempt._effect(*plan(call.arguments()))
        except Invalid as error:
            member.failure = error
    return member
