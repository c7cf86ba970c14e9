"""Keeps `grant.token` from stopping an event loop while the ledger is slow.

A property cannot await, and the token must not leave before the ledger has recorded its read and judged the amount. So
a coroutine holds up its loop only briefly. It is then unwound with no token, and started again once the ledger answers.
"""

import asyncio
import warnings
import weakref
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

from ._core.write import Write
from .errors import LedgerError, Unavailable

_MAX_RUNS = 4
"""A tool waits for its amount, and then for its read. One that sets a new amount in every run might never end."""
_late: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[Write]] = weakref.WeakKeyDictionary()
"""The write that a loop last gave up on. Until it ends the loop waits for no other, or the waits would add up."""


class TokenIsLate(BaseException):
    """Unwinds a tool. It is no Exception, so that the tool's own handlers let it pass."""


class Restarts:
    """Shared by the grants of one call."""

    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None
        self.is_rerun = False
        self.awaited: Write | None = None
        """What the tool was unwound for, unless it has had its token since."""

    async def run(self, tool: Callable[[], Awaitable[object]]) -> object:
        self._loop = asyncio.get_running_loop()
        try:
            for _ in range(_MAX_RUNS):
                try:
                    return await tool()
                except (TokenIsLate, BaseExceptionGroup):
                    if (write := self.awaited) is None:
                        raise
                self.awaited = None
                with suppress(LedgerError):  # The tool meets it where it would have.
                    await write.done()
            raise Unavailable("the ledger is too slow for grant.token in a coroutine: await grant.read_token()")
        finally:
            self._loop = None

    def wait(self, write: Write, name: str, instead: str) -> None:
        """For a property. In a coroutine it may return before the write has ended. The texts are for a warning."""
        if (loop := asyncio._get_running_loop()) is not None and (write.needed or not write.ended):
            warnings.warn(f"{name} holds up the event loop at this provider: use `{instead}`", RuntimeWarning, 2)
        if loop is None or loop is not self._loop:
            write.block()
            return
        late = _late[loop]() if loop in _late else None
        if write.ended or late is None or late.ended:
            write.block(briefly=True)
            if not write.ended:
                _late[loop] = weakref.ref(write)

    def unwind(self, awaited: Write) -> NoReturn:
        self.awaited, self.is_rerun = awaited, True
        raise TokenIsLate
