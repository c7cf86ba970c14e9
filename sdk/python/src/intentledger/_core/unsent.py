"""Keeps the ledger from taking a call for made that was not, and from asking a person about one that was."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any

from .._gen.intentledger.v1 import ledger_pb as pb
from .._signals import is_a_frameworks_own, is_signal
from ..errors import LedgerError, Unavailable
from .scope import spawn

_log = logging.getLogger("intentledger")
_NEVER_HEARD = "intentledger: the ledger never heard how the call under %s of task %r ended, and may take it for made"

Report = pb.CommitRequest | pb.FailRequest

_MISTAKES = TypeError, AttributeError, NameError, LookupError, ImportError, AssertionError, NotImplementedError
_CUT_OFF = {
    *("CancelledError", "Cancelled", "KeyboardInterrupt", "SystemExit"),
    *("SoftTimeLimitExceeded", "TimeLimitExceeded", "Timeout"),  # Celery, Dramatiq, gevent
}


def shows_no_send(error: BaseException) -> bool:
    """True of a framework's pause, retry or error, the SDK's own error and a mistake in the program.

    The tool may have sent first, so a person must look. A tool that is cut off is like one that timed out.
    """
    if isinstance(error, BaseExceptionGroup):
        return any(map(shows_no_send, error.exceptions))
    if any(kind.__name__ in _CUT_OFF for kind in type(error).__mro__):
        return False
    return is_signal(error) or is_a_frameworks_own(error) or isinstance(error, (LedgerError, *_MISTAKES))


class UnheardReports:
    """The Commits and Fails that their callers have stopped waiting for: at most one for each call in an outage."""

    def __init__(self, do: Callable[[Report, type[Any]], Awaitable[object]]) -> None:
        self._do = do
        self._by_task: dict[str, dict[str, asyncio.Task[None]]] = {}

    def add(self, task: str, request: Report) -> None:
        """Sends it in the background, for as long as the client is open."""
        if request.token not in (reports := self._by_task.setdefault(task, {})):
            reports[request.token] = spawn(self._persist(task, request))

    def has(self, task: str) -> bool:
        return task in self._by_task

    async def heard(self, task: str, timeout: float) -> None:
        """Until then the end of their attempt could have their calls assumed, or left to a person."""
        if self.has(task) and (await asyncio.wait(self._by_task[task].values(), timeout=timeout))[1]:
            raise Unavailable(f"no answer within {timeout} s, to word of how an earlier call of the task ended")

    async def drain(self, timeout: float) -> None:
        if self._by_task:
            await asyncio.wait(
                [report for reports in self._by_task.values() for report in reports.values()], timeout=timeout
            )

    async def _persist(self, task: str, request: Report) -> None:
        try:
            while not await self._is_answered(request):
                pass
        except asyncio.CancelledError:
            _log.warning(_NEVER_HEARD, request.token, task)
            raise
        finally:
            del self._by_task[task][request.token]
            if not self._by_task[task]:
                del self._by_task[task]

    async def _is_answered(self, request: Report) -> bool:
        try:
            await self._do(request, pb.FailResponse if isinstance(request, pb.FailRequest) else pb.CommitResponse)
        except LedgerError as error:  # It is heeded even if it is refused as fenced.
            return not isinstance(error, Unavailable)
        return True
