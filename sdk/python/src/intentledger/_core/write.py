"""A write that a tool has asked the core for, and the ways of waiting for it."""

import asyncio
import queue
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from ..errors import Ended
from .inbox import soon
from .scope import GRACE, spawn

BRIEFLY = 0.5
"""The longest that a tool waits for a write that it can do without."""
_LOOK_EVERY = 0.05


class Write:
    """Sent as the tool's thread makes it. It has no lock, which a signal handler that raises could leave held."""

    def __init__(self, core: asyncio.AbstractEventLoop, send: Callable[[], Awaitable[None]], *, needed: bool) -> None:
        """The failure of a write that is not `needed` is ignored."""
        self._core, self.needed = core, needed
        if needed:
            self._refuse_on_core()
        self._ended = False
        self._waiting: list[Callable[[], object]] = []
        self.failure: Exception | None = Ended("the client is closed")
        soon(core, lambda: spawn(self._run(send)))

    @property
    def ended(self) -> bool:
        return self._ended or self._core.is_closed()

    async def _run(self, send: Callable[[], Awaitable[None]]) -> None:
        try:
            await send()
            self.failure = None
        except Exception as error:
            self.failure = error
        finally:
            self._ended = True
            for wake in self._waiting:
                wake()

    def block(self, *, briefly: bool = False) -> None:
        """Blocks this thread."""
        if self.ended or (briefly and asyncio._get_running_loop() is self._core):
            return self.heed()
        self._refuse_on_core()
        woken: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._waiting.append(lambda: woken.put(None))
        while not self.ended:
            with suppress(queue.Empty):
                woken.get(timeout=BRIEFLY if briefly else GRACE)
            if briefly:
                break
        return self.heed()

    def outwaits(self, is_outage: Callable[[float], bool]) -> bool:
        """Blocks this thread, and says whether the write ended before an outage showed."""
        woken: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._waiting.append(lambda: woken.put(None))
        waited = 0.0
        while not self.ended and not is_outage(waited):
            self._refuse_on_core()
            began = time.monotonic()
            with suppress(queue.Empty):
                woken.get(timeout=_LOOK_EVERY)
            waited += min(time.monotonic() - began, 2 * _LOOK_EVERY)  # A pause of this process is no outage.
        return self.ended

    def block_outside_loop(self) -> None:
        """For a write that the tool can do without."""
        if asyncio._get_running_loop() is None:
            self.block(briefly=True)

    async def done(self, *, briefly: bool = False) -> None:
        """Suspends only this task."""
        loop, woken = asyncio.get_running_loop(), asyncio.Event()
        self._waiting.append(lambda: soon(loop, woken.set))
        while not self.ended:
            with suppress(TimeoutError):
                async with asyncio.timeout(BRIEFLY if briefly else GRACE):
                    await woken.wait()
            if briefly:
                break
        self.heed()

    def heed(self) -> None:
        if self.needed and self.ended and self.failure is not None:
            raise self.failure

    def _refuse_on_core(self) -> None:
        if asyncio._get_running_loop() is self._core:
            raise Ended("an on_cancel function cannot set the amount, or read the token for the first time")
