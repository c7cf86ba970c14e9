"""One run of an agent as an attempt, for frameworks that pause by ending the run with calls unanswered.

A resumed run does not make its finished calls again. So at a pause, what the model knows is journaled under
a hash of the calls that wait. A run that resumes from those calls knows the same, and any other is briefed.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import asdict, dataclass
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
from .._core.turn import Member
from .._protect import plan_of
from .._values import decode, encode
from ..errors import Finished
from . import memory, turns
from .turns import Planned

T = TypeVar("T")

Waiting = Sequence[tuple[str, str, str]]
"""The id, the tool's name and the JSON arguments of each call by which a pause is known."""


@dataclass(frozen=True)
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
        self._awaited: dict[str | None, MissedCall] = {}
        """The protected calls that waited at the pause and have not started. A refused one never does."""

    async def start(self, resumed_from: Waiting, *, brief: bool) -> None:
        attempt, state = self.attempt, self.attempt._state
        pause = state.earlier_decisions.get(_key(resumed_from)) if resumed_from else None
        if pause is not None:
            known = decode(pause.value)
            for missed in known["undone"]:
                state.required.left_undone(outcomes.missed_call(missed))
            self._awaited = {call: outcomes.missed_call(missed) for call, missed in known["awaited"].items()}
            state.drift.shown.update(known["shown"])
            await attempt._engine.arun(memory.count_on_job(attempt, known["effects"]))
        knows_all = pause is not None and not state.drift.owed
        if brief and not knows_all and memory.has_news(attempt):
            self.briefing = await attempt._engine.arun(memory.briefing_job(attempt))

    def join(self, own: str, calls: Sequence[Planned]) -> Member:
        self._awaited.pop(own, None)
        return turns.join(self.attempt, own, calls)

    async def pause(self, waiting: Waiting, unanswered: Sequence[Planned]) -> None:
        if not waiting:
            return
        awaited = {}
        for call in unanswered:
            if plan_of(call.function) is not None:
                effect = turns.foresee(self.attempt, call).effect
                awaited[call.id] = MissedCall(None if effect is None else effect.intent)
        self._give_up_awaited(but=[call.id for call in unanswered])
        await self.attempt._engine.arun(self.attempt._job(_journal_pause, _key(waiting), awaited))

    async def finish(self, result: Any) -> Any:
        self._give_up_awaited()
        return await self.attempt.finish(result)

    def _give_up_awaited(self, but: Sequence[str | None] = ()) -> None:
        for call, missed in self._awaited.items():
            if call not in but:
                self.attempt._state.required.left_undone(missed)


def _key(waiting: Waiting) -> str:
    # Ids alone would not do: some models number their calls afresh in every turn.
    return f"{outcomes.KEY_PREFIX}pause/{xxhash.xxh3_128_hexdigest(repr(sorted(waiting)).encode())}"


async def _journal_pause(a: AttemptState, scope: Scope, key: str, awaited: Mapping[str | None, MissedCall]) -> None:
    standing = await scope.wait(tasks.committed(a.cluster, a.step.task))
    known = {
        "effects": [c.token for c in standing if c.step == a.step.name and c.token not in a.drift.owed],
        "shown": sorted(a.drift.shown),
        "undone": [asdict(missed) for missed in a.required.undone],
        "awaited": {call: asdict(missed) for call, missed in awaited.items()},
    }
    await steps.decide(a, scope, key, encode(known), revise=True)


async def run_step(
    ledger: AsyncLedger,
    task: str,
    step: str,
    options: Mapping[str, Any],
    work: Callable[[Conversation, dict[str, Any]], Awaitable[Run[T]]],
) -> Run[T]:
    """`work` is given those of the options that are not the step's, for its framework."""
    if not isinstance(ledger, AsyncLedger):
        raise TypeError(f"run_agent needs an AsyncLedger, not {type(ledger).__name__}")
    of_step = {name: value for name, value in options.items() if name in StepOptions.__annotations__}
    try:
        attempt = await ledger.begin(task, step, **cast(StepOptions, of_step))
    except Finished as done:
        return Run(done.result)
    async with attempt:
        attempt._state.required.by_adapter = True
        return await work(Conversation(attempt), {name: options[name] for name in options.keys() - of_step.keys()})
