"""The thread on which a client's core runs, and the two ways of calling into it.

A caller hands over a job and waits for mail: perhaps a provider call to make, which so runs on the
caller's own thread or task, and then the job's end.
"""

import asyncio
import atexit
import contextvars
import os
import queue
import selectors
import threading
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import Future
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from ._core.call import Abandoned, Call, Unsent
from ._core.cluster import Cluster
from ._core.leases import Renewer
from ._core.observer import Observer
from ._core.scope import GRACE, Scope
from ._settings import Settings
from .errors import Ended

T = TypeVar("T")
Mail = Call | asyncio.Task[Any]


@dataclass(frozen=True)
class Job:
    """What the core is given for one call of the API."""

    cluster: Cluster
    renewer: Renewer
    scope: Scope
    post: Callable[[Mail], object]
    observer: Observer | None


Work = Callable[[Job], Coroutine[Any, Any, T]]


class Pulse(NamedTuple):
    every: float
    beat: Callable[[], object]


while_waiting: contextvars.ContextVar[Pulse] = contextvars.ContextVar("intentledger.while_waiting")
"""Lets an adapter show its framework that a caller is alive while it waits for the core."""


class _CoreThread:
    """The core of one client in one process."""

    def __init__(self, settings: Settings, observed: Counter[str]) -> None:
        self._settings, self._observed = settings, observed
        self._observer: Observer | None = None
        self._jobs: dict[asyncio.Task[Any], Scope] = {}
        # A forked child would share an epoll instance, and its clean-up would unregister the parent's sockets.
        self._selector = getattr(selectors, "PollSelector", selectors.SelectSelector)()
        self.loop = asyncio.SelectorEventLoop(self._selector)
        self._ready, self._closing = threading.Event(), asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="intentledger", daemon=True)
        self._thread.start()
        self._ready.wait()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._main())

    async def _main(self) -> None:
        self._cluster = Cluster(self._settings)
        self._renewer = Renewer(self._cluster)
        if self._settings.observe_only:
            self._observer = Observer(self._cluster, self._renewer, self._observed)
        self._ready.set()
        await self._closing.wait()
        if self._observer is not None:
            await self._observer.drain()
        closed = Ended("the client is closed")
        self._renewer.close(closed)
        for scope in list(self._jobs.values()):
            scope.cancel(closed)
        if self._jobs:
            await asyncio.wait(self._jobs, timeout=GRACE)

    def launch(self, work: Work[Any], scope: Scope, post: Callable[[Mail], object]) -> None:
        def ended(task: asyncio.Task[Any]) -> None:
            del self._jobs[task]
            if not task.cancelled():
                task.exception()  # A caller that has gone leaves it unread, which is no cause for a log.
            post(task)

        task = asyncio.create_task(work(Job(self._cluster, self._renewer, scope, post, self._observer)))
        self._jobs[task] = scope
        task.add_done_callback(ended)

    def stop(self) -> None:
        self.loop.call_soon_threadsafe(self._closing.set)
        self._thread.join()

    def drop_sockets(self) -> None:
        """In a forked child, whose copies would keep the parent's connections open after its death.

        The numbers stay taken, since the socket objects will close them at exit.
        """
        with open(os.devnull) as nothing:
            for key in list((self._selector.get_map() or {}).values()):
                os.dup2(nothing.fileno(), key.fd, inheritable=False)


class Engine:
    """It starts a core at first use, and another at first use in a forked child."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.closed = False
        self.observed: Counter[str] = Counter()
        self._core: _CoreThread | None = None
        self._enter_process()
        _engines.add(self)

    def _enter_process(self) -> None:
        if self._core is not None:
            _parents_cores.append(self._core)
        self._core = None
        self._lock = threading.Lock()  # Orders jobs before the close.
        self._pid = os.getpid()

    def _locked(self) -> threading.Lock:
        if self._pid != os.getpid():  # A server that forks in C may run none of Python's hooks.
            self._enter_process()
        return self._lock

    def after_fork(self) -> None:
        if self._core is not None:
            self._core.drop_sockets()
        self._enter_process()

    def close(self) -> None:
        with self._locked():
            self.closed = True
            core, self._core = self._core, None
        if core is not None:
            atexit.unregister(self.close)
            core.stop()

    @contextmanager
    def _submitted(self, work: Work[Any], post: Callable[[Mail], object]) -> Iterator[None]:
        """If the body raises, the caller has stopped waiting, and the job is cancelled."""
        scope, core = Scope(), None
        try:
            with self._locked():
                if self.closed:
                    raise Ended("the client is closed")
                if self._core is None:
                    self._core = _CoreThread(self._settings, self.observed)
                    atexit.register(self.close)
                core = self._core
                core.loop.call_soon_threadsafe(core.launch, work, scope, post, context=contextvars.Context())
            yield
        except BaseException:
            if core is not None:
                _soon(core.loop, scope.cancel, Abandoned("the caller stopped waiting"))
            raise

    def run(self, work: Work[T], send: Callable[[Any], object] | None = None) -> T:
        box: queue.SimpleQueue[Mail] = queue.SimpleQueue()
        call = None
        with self._submitted(work, box.put):
            while isinstance(mail := _receive(box), Call):
                call = mail
                if send is not None and call.start():
                    with _reported(call):
                        call.returned(send(call.argument))
        return _result(mail, call)  # type: ignore[no-any-return]

    async def arun(self, work: Work[T], send: Callable[[Any], Awaitable[object]] | None = None) -> T:
        loop = asyncio.get_running_loop()
        box: asyncio.Queue[Mail] = asyncio.Queue()
        call = None
        with self._submitted(work, lambda mail: _soon(loop, box.put_nowait, mail)):
            while isinstance(mail := await _areceive(box), Call):
                call = mail
                if send is not None and call.start():
                    with _reported(call):
                        async with interrupted_by(call.grant._stop):
                            call.returned(await send(call.argument))
        return _result(mail, call)  # type: ignore[no-any-return]


_engines: weakref.WeakSet[Engine] = weakref.WeakSet()
_parents_cores: list[_CoreThread] = []
"""Kept from the garbage collector, which would run the clean-up of the parent's attempts here."""


def _after_fork() -> None:
    for engine in list(_engines):
        engine.after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


def _receive(box: queue.SimpleQueue[Mail]) -> Mail:
    if (pulse := while_waiting.get(None)) is None:
        return box.get()
    while True:
        with suppress(queue.Empty):
            return box.get(timeout=pulse.every)
        pulse.beat()


async def _areceive(box: asyncio.Queue[Mail]) -> Mail:
    if (pulse := while_waiting.get(None)) is None:
        return await box.get()
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(pulse.every):
                return await box.get()
        pulse.beat()


def _soon(loop: asyncio.AbstractEventLoop, function: Callable[..., object], *args: object) -> None:
    with suppress(RuntimeError):  # That loop is closed.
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


def _result(task: asyncio.Task[T], call: Call | None) -> T:
    if call is not None and call.signal is not None:
        raise call.signal
    if task.cancelled():
        raise Ended("the client is closed")
    if isinstance(failure := task.exception(), Unsent):
        raise failure.error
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
