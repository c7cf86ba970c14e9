"""One run of an agent as an attempt, for frameworks that pause by ending the run with calls unanswered.

A resumed run does not make its finished calls again. So at a pause, what the model knows is journaled under
a hash of its last message's calls. A run that resumes from those calls knows the same, and any other is briefed.

An approval names its call by id, and some models use the same ids again. So a call whose id was in an earlier pause
is given a new one, and the old approval cannot pass for it.
"""

import json
import re
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any, Generic, TypeVar, cast

import xxhash

from .._asyncio import AsyncAttempt, AsyncLedger
from .._base import BaseAttempt, StepOptions
from .._core import step as steps
from .._core.record import Entry
from .._values import decode, encode
from ..errors import Finished, Unmet, Withheld
from . import memory
from .pauses import PAUSES, Waiting, downgraded, key_of_0_2, nearest

T = TypeVar("T")


@dataclass
class Run(Generic[T]):
    """How a run ended: with the step's result, or paused."""

    result: Any = None
    """The step's result, as it is stored: JSON."""
    paused: bool = False
    """The step was released. Run it again with the answers."""
    native: T | None = None
    """The framework's own result. None if the step was already done, so that nothing ran."""


_NORMAL_REASON = re.compile(
    "(stop|stop_sequence|end_turn|eos|eos_token|completed?|tool_calls?|tool_use|function_call)+", re.IGNORECASE
)
"""A streamed message may have the reasons of all its chunks in a row."""


def odd_reason(reasons: Iterable[object]) -> str:
    """The first of a model's reasons for stopping that is not known to be normal. Some models give none."""
    return next((str(reason) for reason in reasons if reason and not _NORMAL_REASON.fullmatch(str(reason))), "")


def cut_off(attempt: BaseAttempt, why: str, result: Any) -> None:
    """Raises Unmet, for a run that stopped before its model had ended its work. Observe-only mode refuses nothing."""
    if not attempt._state.observed:
        unmet = Unmet(f"UNMET: the step is not finished, because {why}. Run it again")
        unmet.result = result
        raise unmet


class Conversation:
    def __init__(self, attempt: AsyncAttempt) -> None:
        self.attempt = attempt
        self.briefing = ""
        self.unknown_pause: Withheld | None = None
        """Set if the run resumes calls whose pause is not on record. Nobody can tell what their approvals were for."""
        pauses = [d for key, d in attempt._state.earlier_decisions.items() if key.startswith(PAUSES)]
        self._used_ids = {call_id for pause in pauses for call_id in decode(pause.value).get("ids", ())}

    def unused_id(self, call_id: str) -> str:
        return f"{call_id}_{self.attempt.epoch}" if call_id in self._used_ids else call_id

    async def start(self, resumed_from: Waiting, *, brief: bool) -> None:
        attempt, state = self.attempt, self.attempt._state
        pause = state.earlier_decisions.get(_key(resumed_from)) if resumed_from else None
        if resumed_from:
            known = nearest(state, [call[0] for call in resumed_from]) if pause is None else decode(pause.value)
            state.calls.entries += map(Entry.restored, known["calls"])
            await attempt._engine.arun(attempt._job(memory.resume, known))
        if resumed_from and pause is None:
            advice = "Not done: this was asked for in another run. Check that it still applies, and ask again."
            self.unknown_pause = Withheld("not sent, because its pause is not on record", advice=advice)
        knows_all = pause is not None and not state.drift.owed
        if brief and state.begun.briefing and not knows_all:
            news = await attempt._engine.arun(attempt._job(memory.brief))
            self.briefing = news.briefing
            if pause is None:  # Otherwise the calls that waited were chosen, and approved, on the older view.
                state.seen = news.view

    async def pause(self, waiting: Waiting, known_to_0_2_by: Waiting) -> None:
        state, key = self.attempt._state, _key(waiting)
        known = memory.at_pause(state) | {"calls": [entry.stored() for entry in state.calls.entries]}
        ids = [call_id for call_id, _, _ in waiting]
        known["ids"] = ids
        if key in state.earlier_decisions:  # The calls were answered in part. Those answers rest on the older view.
            known["view"] = decode(state.earlier_decisions[key].value)["view"]
        for name, record in (key_of_0_2(known_to_0_2_by), downgraded(state, ids)), (key, known):
            await self.attempt._engine.arun(self.attempt._job(steps.decide, name, encode(record), True))


def _key(waiting: Waiting) -> str:
    # Ids alone would not do: some models number their calls afresh in every turn.
    calls = sorted((call_id, name, _normalized(arguments)) for call_id, name, arguments in waiting)
    return PAUSES + xxhash.xxh3_128_hexdigest(repr(calls).encode())


def _normalized(arguments: str) -> str:
    """A store may reorder keys and respell numbers, as a jsonb column does. A model may write what is not JSON."""
    try:
        return json.dumps(json.loads(arguments, parse_float=_number), sort_keys=True)
    except ValueError:
        return arguments


def _number(text: str) -> float:
    return int(number) if (number := float(text)).is_integer() else number


@asynccontextmanager
async def conversing(
    ledger: AsyncLedger, task: str, step: str, options: Mapping[str, Any]
) -> AsyncIterator[Conversation | Finished]:
    """Holds an attempt, or gives the news that the step is done. It reads only the step's own `options`."""
    if not isinstance(ledger, AsyncLedger):
        raise TypeError(f"an agent's run needs an AsyncLedger, not {type(ledger).__name__}")
    of_step = {name: value for name, value in options.items() if name in StepOptions.__annotations__}
    try:
        attempt = await ledger.begin(task, step, **cast(StepOptions, of_step))
    except Finished as finished:
        done = finished
    else:
        async with attempt:
            attempt._state.calls.by_adapter = True
            yield Conversation(attempt)
        return
    yield done


def framework_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if name not in StepOptions.__annotations__}
