"""Cancellation that carries its cause, and that a report to the ledger can outlast."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import CancelledError, Future
from typing import Any, Self, TypeVar

from .._tracing import Waits
from ..errors import LedgerError
from .inbox import soon

T = TypeVar("T")

GRACE = 2.0
"""How long the SDK outlasts its caller to tell the ledger how a claim ended. It covers a failover."""


class Interruption:
    """As `asyncio.timeout`, with no timer: once its loop calls `cut`, the body is cancelled and raises the cause."""

    __slots__ = ("_cancelling", "_cause", "_task", "loop")

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._task = asyncio.current_task(self.loop)
        self._cause: Exception | None = None
        self._cancelling = self._task.cancelling() if self._task else 0

    def cut(self, cause: Exception | None) -> None:
        if self._task is not None and self._cause is None:
            self._cause = cause
            self._task.cancel()

    def cut_soon(self, cause: Exception) -> None:
        """Safe on any thread."""
        soon(self.loop, self.cut, cause)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, _error: object, _trace: object) -> None:
        task, self._task = self._task, None
        if task and self._cause and task.uncancel() <= self._cancelling and kind is asyncio.CancelledError:
            raise self._cause from None


class _Waiting(Interruption):
    """What a scope does when it is cancelled during a wait."""

    __slots__ = ("linger", "scope")
    linger: float
    scope: "Scope"

    def __call__(self) -> None:
        self.loop.call_later(self.linger, self.cut, self.scope.cause)


class Scope:
    """The lifetime of one call into the SDK. One task at a time waits in it."""

    __slots__ = ("_on_cancel", "cause", "waits")

    def __init__(self, waits: Waits | None = None) -> None:
        self.waits = waits
        """Only if the call is traced."""
        self.cause: Exception | None = None
        self._on_cancel: Callable[[], object] | None = None

    def cancel(self, cause: Exception) -> None:
        """The first cause stands."""
        if self.cause is None:
            self.cause = cause
            if self._on_cancel is not None:
                self._on_cancel()

    def check(self) -> None:
        if self.cause is not None:
            raise self.cause

    def on_cancel(self, action: Callable[[], object] | None) -> None:
        """Replaces the action. It runs at once if the scope is already cancelled."""
        self._on_cancel = action
        if action is not None and self.cause is not None:
            action()

    async def wait(self, work: Awaitable[T], linger: float = 0) -> T:
        """Awaits `work`, but raises the cause `linger` seconds after a cancellation."""
        with _Waiting() as body:
            body.scope, body.linger, self._on_cancel = self, linger, body
            if self.cause is not None:
                body()
            try:
                return await work
            finally:
                self._on_cancel = None

    async def each(self, jobs: Sequence[Callable[["Scope"], Awaitable[T]]]) -> list[T]:
        """Runs jobs side by side, each in a scope that is cancelled with this one. A failure cuts off no other."""
        scopes = [Scope() for _ in jobs]

        def cancel_all() -> None:
            assert self.cause is not None
            for scope in scopes:
                scope.cancel(self.cause)

        self.on_cancel(cancel_all)
        tasks = [asyncio.ensure_future(job(scope)) for job, scope in zip(jobs, scopes, strict=True)]
        try:
            await asyncio.gather(*tasks, return_exceptions=True)
        finally:
            self.on_cancel(None)
        return [task.result() for task in tasks]


_background: set[asyncio.Task[Any]] = set()


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Starts a task and holds on to it, since the loop's own reference is weak."""
    task = asyncio.create_task(work)
    _background.add(task)
    task.add_done_callback(_background.discard)
    return task


def in_thread(function: Callable[..., T], *arguments: object) -> Future[T]:
    """Runs a blocking function on a daemon thread.

    An executor's thread would keep the process from exiting, and executors stop once the main thread has returned.
    """
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as e:
            # asyncio cannot carry a StopIteration, and takes a CancelledError for the end of the task that waits.
            fits = isinstance(e, Exception) and not isinstance(e, StopIteration | CancelledError)
            future.set_exception(e if fits else LedgerError(repr(e)))

    threading.Thread(target=run, name="intentledger-call", daemon=True).start()
    return future
