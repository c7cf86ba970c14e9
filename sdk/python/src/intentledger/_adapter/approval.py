"""An approval between two runs of the same code, each from its start, as with a Temporal activity.

The job that pauses journals what it has seen, and its workflow's next job acts on that view. If the view is out of
date, so is the approval. That job fails, and the next one of the same workflow run starts from what it had seen.

The workflow may not have heard of that failure, or may have been reset, and so may bring the same approval. A job is
therefore held to the old view, if it has the failed job's arguments, or its place in another run. That ends when one
asks anew, or is refused too: it may have nothing to ask, and would then be refused for ever. Each workflow has its own
hold, which only its own jobs end. One that is new to the step starts from the step's, which any job ends.

Release 0.2.0 journaled nothing at a pause. So a step's first run journals that it has asked nothing, and a try
that finds earlier attempts but no record takes it that they paused, on the oldest view that they could have had.
"""

import hashlib
from collections.abc import Mapping
from datetime import date, timedelta
from decimal import Decimal
from enum import Enum
from typing import Any
from uuid import UUID

from .._core import step as steps
from .._core.attempt import KEY_PREFIX, AttemptState
from .._core.scope import Scope
from .._values import decode, encode
from .holder import Try

_KEY = f"{KEY_PREFIX}approval"
_FIRST_KEY = f"{KEY_PREFIX}approval/first"  # An attempt cannot revise its own decision, so this is another.
_TRIED_KEY = f"{KEY_PREFIX}approval/tried"
VIEW_OF_FIRST_BEGIN = "0"


class Approval:
    def __init__(self, a: AttemptState, this: Try, arguments: Mapping[str, Any]) -> None:
        """All tries of one job have the same answers from people."""
        self._this, self._arguments = this, _digest(arguments)
        record = a.earlier_decisions.get(_KEY, a.earlier_decisions.get(_FIRST_KEY))
        self._on_record = record is not None
        latest: dict[str, Any] = {} if record is None else decode(record.value)
        if not self._on_record and a.ref.epoch > 1:
            latest = {"asked": VIEW_OF_FIRST_BEGIN}
        self._pauses: dict[str, dict[str, Any]] = latest.pop("workflows", {})
        """The latest of each workflow."""
        pause = self._pauses.get(this.workflow, latest)
        self._void_of_step: dict[str, str] = latest.get("void", {})
        """By the place of the job that brought it: the view of an approval that was out of date."""
        self._void: dict[str, str] = pause.get("void", self._void_of_step)
        run, self._place = _run_and_place(this.job)
        self._paused_with = pause.get("paused_with", "")
        comes_again = pause.get("refused_with") == self._arguments
        takes_its_place = self._place in self._void and _run_and_place(pause.get("job", ""))[0] != run
        self._held_back = comes_again or takes_its_place
        self._is_same_job = this.is_retry and pause.get("job") == this.job
        # If an earlier try of this job paused, nobody has heard of it. Its question has not been answered.
        own = pause.get("answered" if comes_again or self._is_same_job else "asked", "")
        self.view: str = self._void[self._place] if takes_its_place else own

    async def take_up(self, a: AttemptState, scope: Scope) -> None:
        if not self._on_record:
            await steps.decide(a, scope, _FIRST_KEY, encode({"asked": self.view}), False)
        if not self.view:
            return
        # What this job's earlier tries did under the same approval is no change by someone else.
        tried = decode(a.earlier_decisions[_TRIED_KEY].value) if _TRIED_KEY in a.earlier_decisions else {}
        key = f"{self._this.job} {self.view}"
        a.seen, a.keeps_view = (await a.refresh(scope, tried.get(key, self.view))).view, True
        await steps.decide(a, scope, _TRIED_KEY, encode({key: a.seen}), True)

    async def ask(self, a: AttemptState, scope: Scope, is_void: bool) -> None:
        """Journals a pause, or that the job's approval is out of date."""
        asked = a.begun.view if a.stale is not None or self._held_back else a.seen
        pause = {"job": self._this.job, "asked": asked, "answered": self.view}
        pause["paused_with"] = self._paused_with if is_void else self._arguments
        ends_hold_of_step = not is_void or (self._held_back and not self._is_same_job)
        ends_own_hold = not is_void or (ends_hold_of_step and self._this.workflow in self._pauses)
        self._pauses[self._this.workflow] = pause | self._hold(self._void, ends_own_hold)
        record = pause | self._hold(self._void_of_step, ends_hold_of_step) | {"workflows": self._pauses}
        await steps.decide(a, scope, _KEY, encode(record), True)

    def _hold(self, void: dict[str, str], ends: bool) -> dict[str, Any]:
        """What keeps later jobs to this one's view."""
        if ends:
            return {"void": {}}
        if self.view == VIEW_OF_FIRST_BEGIN:  # This job may be of a workflow that never asks.
            return {"void": void}
        hold: dict[str, Any] = {"void": void | {self._place: self.view}}
        if self._arguments != self._paused_with:  # Otherwise they do not show whether it has an approval.
            hold["refused_with"] = self._arguments
        return hold


def _digest(arguments: Mapping[str, Any]) -> str:
    sent = [value for name, value in arguments.items() if name not in ("self", "cls")]
    return hashlib.sha256(_spelled(sent).encode()).hexdigest()[:16]


def _spelled(value: Any) -> str:
    """It only looks. To serialize a value could use up an iterator in it."""
    if value is None or isinstance(value, str | bytes | int | float | Decimal | date | timedelta | UUID | Enum):
        return ascii(value)
    if isinstance(value, list | tuple):
        return f"[{','.join(map(_spelled, value))}]"
    if isinstance(value, set | frozenset | dict):
        return f"{{{','.join(sorted(map(_spelled, value.items() if isinstance(value, dict) else value)))}}}"
    names = getattr(type(value), "model_fields", None) or getattr(type(value), "__dataclass_fields__", ())
    if not names and hasattr(type(value), "DESCRIPTOR"):  # A protobuf message.
        return ascii(value.SerializePartialToString(deterministic=True))
    return _spelled([getattr(value, name, None) for name in names])


def _run_and_place(job: str) -> tuple[str, str]:
    """A run numbers its jobs. Ids that the workflow has chosen may change in a reset, so those count as one."""
    run, _, id = job.partition("/")
    return run, id if id.isdigit() else ""
