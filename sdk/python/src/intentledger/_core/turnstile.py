"""Lets only a few requests that open work go in each round of the core's loop.

After an outage a process may have more jobs than its core can carry. If it began them all, renewals would wait behind
them for longer than a lease, and the retries of the fenced attempts would keep it so. With time to spare a round takes
microseconds. With none, the attempts that have begun go first, and the other jobs sleep in the order of their arrival.

A job that has waited for a second is part of a backlog. Fresh jobs then go ahead of it, but for one in each round.

A Begin whose answer was lost goes ahead of both. Its lease may be running, and cannot be renewed until it has one.
"""

import asyncio
import threading
from collections import deque

from .._clock import now

_WIDTH = 8
_BACKLOG_AFTER = 1.0


class _Turnstile(threading.local):
    def __init__(self) -> None:
        self._passed = 0
        self._resent: deque[asyncio.Future[bool]] = deque()
        self._fresh: deque[tuple[float, asyncio.Future[bool]]] = deque()
        self._backlog: deque[asyncio.Future[bool]] = deque()

    async def enter(self, *, may_have_landed: bool = False) -> bool:
        """Returns whether the job was part of a backlog."""
        loop = asyncio.get_running_loop()
        if self._passed < _WIDTH:
            self._count(loop)
            return False
        turn: asyncio.Future[bool] = loop.create_future()
        if may_have_landed:
            self._resent.append(turn)
        else:
            self._fresh.append((now(), turn))
        return await turn

    def _count(self, loop: asyncio.AbstractEventLoop) -> None:
        if not self._passed:
            loop.call_soon(self._next_round, loop)
        self._passed += 1

    def _next_round(self, loop: asyncio.AbstractEventLoop) -> None:
        self._passed, too_old = 0, now() - _BACKLOG_AFTER
        while self._fresh and self._fresh[0][0] < too_old:
            self._backlog.append(self._fresh.popleft()[1])
        while self._resent and self._passed < _WIDTH:
            self._let_go(loop, self._resent.popleft(), of_backlog=False)
        while (self._fresh or self._backlog) and self._passed < _WIDTH:
            of_backlog = bool(self._backlog) and not (self._fresh and self._passed)
            turn = self._backlog.popleft() if of_backlog else self._fresh.popleft()[1]
            self._let_go(loop, turn, of_backlog=of_backlog)

    def _let_go(self, loop: asyncio.AbstractEventLoop, turn: asyncio.Future[bool], *, of_backlog: bool) -> None:
        if not turn.done():
            turn.set_result(of_backlog)
            self._count(loop)


turnstile = _Turnstile()
"""Each core has a thread of its own, and so a turnstile."""
