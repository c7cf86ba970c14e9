"""The thread on which a client's core runs, and the two ways of calling into it.

A caller hands over a job and waits for mail: perhaps a provider call to make, which so runs on the
caller's own thread or task, and then the job's end.
"""

import asyncio
import atexit
import contextvars
import os
import queue
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import Future
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from typing import Any, TypeVar

from ._core.cluster import Cluster
from ._core.leases import Renewer
from ._core.perform import Call
from ._core.scope import GRACE, Scope
from ._model import Grant
from ._settings import Settings
from .errors import Ended, LedgerError

T = TypeVar("T")
Mail = Call | asyncio.Task[Any]


@dataclass(frozen=True)
class Job:
    """What the core is given for one call of the API."""

    cluster: Cluster
    renewer: Renewer
    scope: Scope
    post: Callable[[Mail], object]


Work = Callable[[Job], Coroutine[Any, Any, T]]


class Engine:
    """It starts at first use, so a client that is made at import time survives a server's fork."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._lock = threading.Lock()  # Orders jobs before the close.
        self._thread: threading.Thread | None = None
        self.closed = False
        self._jobs: dict[asyncio.Task[Any], Scope] = {}

    def _start(self) -> None:
        ready = threading.Event()
        self._pid = os.getpid()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._main(ready)), name="intentledger", daemon=True)
        self._thread.start()
        ready.wait()
        atexit.register(self.close)

    async def _main(self, ready: threading.Event) -> None:
        self._loop, self._closing = asyncio.get_running_loop(), asyncio.Event()
        self._cluster = Cluster(self._settings)
        self._renewer = Renewer(self._cluster)
        ready.set()
        await self._closing.wait()
        closed = Ended("the client is closed")
        self._renewer.close(closed)
        for scope in list(self._jobs.values()):
            scope.cancel(closed)
        if self._jobs:
            await asyncio.wait(self._jobs, timeout=GRACE)

    def close(self) -> None:
        with self._lock:
            was_closed, self.closed = self.closed, True
        if not was_closed and self._thread is not None and self._pid == os.getpid():
            atexit.unregister(self.close)
            self._loop.call_soon_threadsafe(self._closing.set)
            self._thread.join()

    @contextmanager
    def _submitted(self, work: Work[Any], post: Callable[[Mail], object]) -> Iterator[None]:
        """If the body raises, the caller has stopped waiting, and the job is cancelled."""
        scope = Scope()
        with self._lock:
            if self.closed:
                raise Ended("the client is closed")
            if self._thread is None:
                self._start()
            if self._pid != os.getpid():
                raise LedgerError("this client was used before a fork, which its threads do not survive")
            self._loop.call_soon_threadsafe(self._launch, work, scope, post, context=contextvars.Context())
        try:
            yield
        except BaseException:
            with suppress(RuntimeError):  # The client is closed.
                self._loop.call_soon_threadsafe(scope.cancel, Ended("the caller stopped waiting"))
            raise

    def _launch(self, work: Work[Any], scope: Scope, post: Callable[[Mail], object]) -> None:
        def ended(task: asyncio.Task[Any]) -> None:
            del self._jobs[task]
            if not task.cancelled():
                task.exception()  # A caller that has gone leaves it unread, which is no cause for a log.
            post(task)

        task = asyncio.create_task(work(Job(self._cluster, self._renewer, scope, post)))
        self._jobs[task] = scope
        task.add_done_callback(ended)

    def run(self, work: Work[T], send: Callable[[Grant], object] | None = None) -> T:
        box: queue.SimpleQueue[Mail] = queue.SimpleQueue()
        with self._submitted(work, box.put):
            while isinstance(mail := box.get(), Call):
                if send is not None and mail.start():
                    with _reported(mail):
                        mail.returned(send(mail.grant))
        return _result(mail)  # type: ignore[no-any-return]

    async def arun(self, work: Work[T], send: Callable[[Grant], Awaitable[object]] | None = None) -> T:
        loop = asyncio.get_running_loop()
        box: asyncio.Queue[Mail] = asyncio.Queue()
        with self._submitted(work, lambda mail: _soon(loop, box.put_nowait, mail)):
            while isinstance(mail := await box.get(), Call):
                if send is not None and mail.start():
                    with _reported(mail):
                        async with interrupted_by(mail.grant._stop):
                            mail.returned(await send(mail.grant))
        return _result(mail)  # type: ignore[no-any-return]


def _soon(loop: asyncio.AbstractEventLoop, function: Callable[..., object], *args: object) -> None:
    with suppress(RuntimeError):  # The caller's loop is closed.
        loop.call_soon_threadsafe(function, *args)


@contextmanager
def _reported(call: Call) -> Iterator[None]:
    """Any failure is the core's to judge. One that ends the caller, like a cancellation, also goes on."""
    try:
        yield
    except BaseException as e:
        call.raised(e)
        if not isinstance(e, Exception):
            raise


def _result(task: asyncio.Task[T]) -> T:
    if task.cancelled():
        raise Ended("the client is closed")
    return task.result()


@asynccontextmanager
async def interrupted_by(stop: Future[Exception]) -> AsyncIterator[None]:
    """Cancels the body when `stop` is set, from any thread, and raises its value instead."""
    loop, inside = asyncio.get_running_loop(), True
    try:
        async with asyncio.timeout(None) as cut:
            stop.add_done_callback(lambda _: _soon(loop, lambda: cut.reschedule(0) if inside else None))
            yield
    except TimeoutError:
        if cut.expired():
            raise stop.result() from None
        raise
    finally:
        inside = False
