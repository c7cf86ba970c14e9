"""A write that a tool has asked the core for, and the two ways of waiting for it."""

import asyncio
import queue
import warnings
from collections.abc import Awaitable, Callable
from contextlib import suppress

from ..errors import Ended
from .inbox import soon
from .scope import GRACE, spawn


class Write:
    """Made on the tool's thread. It has no lock, since a signal handler that raises could leave that held."""

    def __init__(self, core: asyncio.AbstractEventLoop, send: Callable[[], Awaitable[None]], *, needed: bool) -> None:
        """A write that is not `needed` is waited for only briefly, and its failure is ignored."""
        self._core, self._send, self._needed = core, send, needed
        self.failure: Exception | None = None

    def block(self, name: str, instead: str) -> None:
        """Sends it, and blocks this thread. The arguments name the caller's code, for a warning."""
        running = asyncio._get_running_loop()
        if running is self._core and self._needed:
            raise Ended("an on_cancel function cannot set the amount, or read the token for the first time")
        if running is not None and self._needed:
            warnings.warn(f"{name} holds up the event loop at this provider: use `{instead}`", RuntimeWarning, 2)
        ended: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()
        self._start(ended.put)
        while not self._core.is_closed() and (self._needed or running is None):
            with suppress(queue.Empty):
                return self._heed(ended.get(timeout=GRACE))
            if not self._needed:
                break
        self._heed(Ended("the client is closed"))

    async def done(self) -> None:
        """Sends it, and suspends only this task."""
        loop = asyncio.get_running_loop()
        ended: asyncio.Future[Exception | None] = loop.create_future()
        self._start(lambda failure: soon(loop, ended.set_result, failure))
        while not self._core.is_closed():
            if (await asyncio.wait([ended], timeout=GRACE))[0]:
                return self._heed(ended.result())
            if not self._needed:
                break
        self._heed(Ended("the client is closed"))

    def _start(self, tell: Callable[[Exception | None], object]) -> None:
        async def run() -> None:
            failure: Exception | None = Ended("the client is closed")
            try:
                await self._send()
                failure = None
            except Exception as error:
                failure = error
            finally:
                tell(failure)

        soon(self._core, lambda: spawn(run()))

    def _heed(self, failure: Exception | None) -> None:
        self.failure = failure
        if failure is not None and self._needed:
            raise failure
