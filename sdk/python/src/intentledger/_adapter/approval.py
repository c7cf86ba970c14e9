"""An approval between two runs of the same code, each from its start, as with a Temporal activity.

The run that pauses journals what it has seen, and the next acts on that view. If the view is out of date, so is
the approval. That run fails, and the next starts from what it had seen.
"""

from typing import Any

from .._core import step as steps
from .._core.attempt import KEY_PREFIX, AttemptState
from .._core.scope import Scope
from .._values import decode, encode

_KEY = f"{KEY_PREFIX}approval"


class Approval:
    def __init__(self, a: AttemptState, job: str, *, is_retry: bool) -> None:
        """`job` names the orchestrator's unit of work, all of whose tries have the same answers from people."""
        self._job = job
        pause: dict[str, Any] = decode(a.earlier_decisions[_KEY].value) if _KEY in a.earlier_decisions else {}
        # If an earlier try of this job paused, nobody has heard of it. Its question has not been answered.
        self.view: str = pause.get("answered" if is_retry and pause.get("job") == job else "asked", "")

    async def take_up(self, a: AttemptState, scope: Scope) -> None:
        a.seen, a.keeps_view = (await a.refresh(scope, self.view)).view, True

    async def ask(self, a: AttemptState, scope: Scope) -> None:
        asked = a.seen if a.stale is None else a.begun.view
        await steps.decide(a, scope, _KEY, encode({"job": self._job, "asked": asked, "answered": self.view}), True)
