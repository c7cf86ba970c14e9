"""The deadlines of attempts. Nearly all are far off and never come, so one gets a timer only when it is near."""

import asyncio
import threading
import time
from collections.abc import Callable

from ..errors import DeadlineExceeded

DEFAULT_DEADLINE = 60 * 60
_NEAR = 10.0


class Deadline:
    __slots__ = ("_at", "_limit", "_step", "_task", "_timer", "on_due")

    def __init__(self, task: str, step: str, limit: float | None, on_due: Callable[[Exception], object]) -> None:
        self._task, self._step, self._limit = task, step, DEFAULT_DEADLINE if limit is None else limit
        self._at = time.monotonic() + self._limit
        self._timer: asyncio.TimerHandle | None = None
        self.on_due: Callable[[Exception], object] | None = on_due
        if self._limit <= _NEAR:
            self.arm()
        else:
            _far.add(self)

    def cancel(self) -> None:
        self.on_due = None
        if self._timer is None:
            _far.deadlines.discard(self)
        else:
            self._timer.cancel()

    def is_near(self) -> bool:
        return self._at - time.monotonic() <= _NEAR

    def arm(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(self._at - time.monotonic(), self._expire)

    def _expire(self) -> None:
        if self.on_due is not None:
            self.on_due(DeadlineExceeded(f"{self._task}/{self._step} ran past its `deadline` of {self._limit} s"))


class _Far(threading.local):
    """Those of one core that have no timer yet."""

    def __init__(self) -> None:
        self.deadlines: set[Deadline] = set()
        self._is_watching = False

    def add(self, deadline: Deadline) -> None:
        self.deadlines.add(deadline)
        if not self._is_watching:
            self._look()

    def _look(self) -> None:
        for deadline in [deadline for deadline in self.deadlines if deadline.is_near()]:
            self.deadlines.remove(deadline)
            deadline.arm()
        self._is_watching = bool(self.deadlines)
        if self._is_watching:
            asyncio.get_running_loop().call_later(_NEAR / 2, self._look)


_far = _Far()
