"""One run of an agent as an attempt, for frameworks that pause by ending the run with calls unanswered.

A resumed run does not make its finished calls again. So at a pause, what the model knows is journaled under
a hash of the calls that wait. A run that resumes from those calls knows the same, and any other is briefed.
"""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import asdict, dataclass
from functools import partial
from typing import Any, Generic, TypeVar, cast

import xxhash

from .._asyncio import AsyncAttempt, AsyncLedger
from .._base import StepOptions
from .._core import outcomes
from .._core import step as steps
from .._core import task as tasks
from .._core.attempt import AttemptState
from .._core.required import MissedCall
from .._core.scope import Scope
from .._core.turn import Member, withheld
from .._values import decode, encode
from ..errors import Finished
from . import memory, turns
from .turns import Planned

T = TypeVar("T")

Waiting = Sequence[tuple[str, str, str]]
"""The id, the tool's name and the JSON arguments of each call by which a pause is known."""


@dataclass
class Run(Generic[T]):
    """How a run ended: with the step's result, or paused."""

    result: Any = None
    """The step's result, as it is stored: JSON."""
    paused: bool = False
    """The step was released. Run it again with the answers."""
    native: T | None = None
    """The framework's own result. None if the step was already done, so that nothing ran."""


class Conversation:
    def __init__(self, attempt: AsyncAttempt) -> None:
        self.attempt = attempt
        self.briefing = ""
        self._awaited: dict[str | None, Callable[[], MissedCall]] = {}
        """The latest turn's protected calls that have not started. One that a guardrail refuses never does."""
        self._started: dict[str | None, Member] = {}
        self._resumed = False
        """The latest turn is from before a pause."""

    async def start(self, resumed_from: Waiting, *, brief: bool) -> None:
        attempt, state = self.attempt, self.attempt._state
        pause = state.earlier_decisions.get(_key(resumed_from)) if resumed_from else None
        if pause is not None:
            await self._recall(decode(pause.value))
        knows_all = pause is not None and not state.drift.owed
        if brief and not knows_all and memory.has_news(attempt):
            self.briefing = await attempt._engine.arun(memory.briefing_job(attempt))

    async def _recall(self, known: Mapping[str, Any]) -> None:
        attempt, state = self.attempt, self.attempt._state
        self._resumed = True
        for missed in known["undone"]:
            state.required.left_undone(outcomes.missed_call(missed))
        self._awaited = {call: partial(outcomes.missed_call, missed) for call, missed in known["awaited"].items()}
        state.drift.shown.update(known["shown"])
        if known["turn_refused"] and self._awaited:
            turns.refuse_next_turn(state, withheld())
        await attempt._engine.arun(memory.count_on_job(attempt, known["effects"]))

    def new_turn(self, calls: Sequence[Planned]) -> None:
        """Takes the calls of each message of the model."""
        self._give_up_awaited()
        self._awaited = {call.id: partial(self._missed, call) for call in calls if call.claims}
        self._started, self._resumed = {}, False

    def join(self, own: str, calls: Sequence[Planned]) -> Member:
        self._awaited.pop(own, None)
        # A booking that waited for its charge's approval may be sold out by now, so it goes first if it came first.
        member = turns.join(self.attempt, own, calls, in_order=self._resumed)
        if any(call.id == own and call.claims for call in calls):
            self._started[own] = member
        return member

    async def pause(self, waiting: Waiting, unanswered: Sequence[Planned]) -> None:
        if not waiting:
            return
        awaited = {call.id: self._missed(call) for call in unanswered if call.claims}
        never_started = self._give_up_awaited(but=[call.id for call in unanswered])
        ended = [member for call, member in self._started.items() if call not in awaited]
        turn_refused = never_started or any(member.error or member.failure for member in ended)
        await self.attempt._engine.arun(self.attempt._job(_journal_pause, _key(waiting), awaited, turn_refused))

    async def finish(self, result: Any) -> Any:
        self._give_up_awaited()
        return await self.attempt.finish(result)

    def _missed(self, call: Planned) -> MissedCall:
        effect = turns.foresee(self.attempt, call).effect
        return MissedCall(None if effect is None else effect.intent)

    def _give_up_awaited(self, but: Sequence[str | None] = ()) -> bool:
        """Says whether there were any."""
        given_up = [missed() for call, missed in self._awaited.items() if call not in but]
        for missed in given_up:
            self.attempt._state.required.left_undone(missed)
        return bool(given_up)


def _key(waiting: Waiting) -> str:
    # Ids alone would not do: some models number their calls afresh in every turn.
    return f"{outcomes.KEY_PREFIX}pause/{xxhash.xxh3_128_hexdigest(repr(sorted(waiting)).encode())}"


async def _journal_pause(
    a: AttemptState, scope: Scope, key: str, awaited: Mapping[str | None, MissedCall], turn_refused: bool
) -> None:
    standing = await scope.wait(tasks.committed(a.cluster, a.step.task))
    known = {
        "effects": [c.token for c in standing if c.step == a.step.name and c.token not in a.drift.owed],
        "shown": sorted(a.drift.shown),
        "undone": [asdict(missed) for missed in a.required.undone],
        "awaited": {call: asdict(missed) for call, missed in awaited.items()},
        "turn_refused": turn_refused,
    }
    await steps.decide(a, scope, key, encode(known), revise=True)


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
            attempt._state.required.by_adapter = True
            yield Conversation(attempt)
        return
    yield done


def framework_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if name not in StepOptions.__annotations__}
