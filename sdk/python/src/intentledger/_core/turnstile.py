"""Lets only a few requests that open work go in each round of the core's loop.

After an outage a process may have more jobs than its core can carry. If it began them all, renewals would wait behind
them for longer than a lease, and the retries of the fenced attempts would keep it so. With time to spare a round takes
microseconds. With none, the attempts that have begun go first, and the other jobs sleep in the order of their arrival.
"""

import asyncio
import threading
from collections import deque

_WIDTH = 8


class _Turnstile(threading.local):
    def __init__(self) -> None:
        self._passed = 0
        self._queue: deque[asyncio.Future[None]] = deque()

    async def enter(self) -> None:
        loop = asyncio.get_running_loop()
        if self._passed < _WIDTH:
            self._count(loop)
        else:
            self._queue.append(turn := loop.create_future())
            await turn

    def _count(self, loop: asyncio.AbstractEventLoop) -> None:
        if not self._passed:
            loop.call_soon(self._next_round, loop)
        self._passed += 1

    def _next_round(self, loop: asyncio.AbstractEventLoop) -> None:
        self._passed = 0
        while self._queue and self._passed < _WIDTH:
            if not (turn := self._queue.popleft()).done():
                turn.set_result(None)
                self._count(loop)


turnstile = _Turnstile()
"""Each core has a thread of its own, and so a turnstile."""
