"""Cancellation that carries its cause, and that a report to the ledger can outlast."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

T = TypeVar("T")

GRACE = 2.0
"""How long the SDK outlasts its caller to tell the ledger how a claim ended. It covers a failover."""


class Scope:
    """The lifetime of one call into the SDK. One task at a time waits in it."""

    def __init__(self) -> None:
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
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(None) as cut:
                self.on_cancel(lambda: cut.reschedule(loop.time() + linger))
                return await work
        except TimeoutError:
            if self.cause is None:
                raise
        finally:
            self.on_cancel(None)
        raise self.cause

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
