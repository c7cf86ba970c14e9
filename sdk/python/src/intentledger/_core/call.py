"""The hand-over of a grant to the caller's thread, and of the call's outcome back to the core."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress

from .._grant import Grant
from .._input import payload, whole
from .._signals import is_signal
from ..errors import Ended


class Abandoned(Ended):
    """The caller has left the SDK, so any call that it began has ended."""


class Unsent(Exception):
    """Carries a tool's own exception back to its caller, when no call was made."""

    def __init__(self, error: BaseException) -> None:
        super().__init__(repr(error))
        self.error = error


class Call:
    """An offer to the caller's thread to make the one send that a grant allows.

    Whoever takes `_once` decides: the caller, who then sends, or the core, so that nobody ever does.
    """

    def __init__(self, grant: Grant, allowed: Callable[[], bool]) -> None:
        self.grant, self._allowed = grant, allowed
        self._once = threading.Lock()
        self._loop = asyncio.get_running_loop()
        self.outcome: asyncio.Future[bytes | BaseException | None] = self._loop.create_future()
        """The receipt, the call's error, or None if nothing was sent."""
        self.signal: BaseException | None = None
        """A framework's pause, retry or cancellation, which the caller gets whatever becomes of the claim."""

    @property
    def started(self) -> bool:
        return self._once.locked()

    def start(self) -> bool:
        """On the caller's thread, just before the send. After True it must call `returned` or `raised`."""
        if not self._once.acquire(blocking=False):
            return False
        allowed = self._allowed()
        if not allowed:
            self._report(None)
        return allowed

    def returned(self, receipt: object) -> None:
        if self.grant.charged is not None:
            whole("charged", self.grant.charged)
        self._report(payload("receipt", receipt))

    def raised(self, error: BaseException) -> None:
        self.grant._seal()  # Here, before a thread that the tool left behind can read the token.
        if is_signal(error):
            self.signal = error
        self._report(error)

    def stop(self, cause: Exception | None) -> None:
        assert cause is not None
        if self._once.acquire(blocking=False):
            self._end(None)
            return
        # Were the claim left open while the tool waits, it would fall in doubt, and a check would make the call.
        if self.grant._seal():
            self._end(None)
        elif isinstance(cause, Abandoned):
            self._end(cause)  # An exception that was thrown into the caller's thread can cut off its report.
        self.grant._stop.set_result(cause)

    def _report(self, outcome: bytes | BaseException | None) -> None:
        with suppress(RuntimeError):  # The client is closed, and the caller is about to hear so.
            self._loop.call_soon_threadsafe(self._end, outcome)

    def _end(self, outcome: bytes | BaseException | None) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)
