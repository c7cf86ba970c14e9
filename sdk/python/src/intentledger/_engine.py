"""The thread on which a client's core runs, and the two ways of calling into it.

A caller hands over a job and waits for mail: perhaps a provider call to make, which so runs on the
caller's own thread or task, and then the job's end.

A signal handler may run between any two lines on the caller's thread, and raise there or close the client.
"""

import asyncio
import atexit
import contextvars
import os
import queue
import selectors
import socket
import threading
import weakref
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from . import _tracing
from ._core.call import Abandoned, Call, Unsent
from ._core.cluster import Cluster
from ._core.inbox import soon, wake
from ._core.latch import Latch
from ._core.leases import Renewer
from ._core.observer import Observer
from ._core.scope import GRACE, Interruption, Scope, in_thread
from ._settings import Settings
from .errors import Ended, Invalid

T = TypeVar("T")
_STOPS_WITHIN = 4 * GRACE
"""The observer, the jobs and unheard reports each get a grace. A slower core is waiting for the thread closing it."""


class _End(NamedTuple):
    """How a job ended. Its task stays with the core, since freeing one runs a finalizer, which drops exceptions."""

    result: Any = None
    failure: BaseException | None = None


Mail = Call | _End


@dataclass(slots=True)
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


class _Loop(asyncio.SelectorEventLoop):
    _csock: socket.socket | None

    def _write_to_self(self) -> None:
        """The wake-up. asyncio's own ignores any OSError, and so the TimeoutError of a signal handler."""
        try:
            if (waker := self._csock) is not None:
                waker.send(b"\0")
        except OSError as error:
            if error.errno is None:
                raise


class _CoreThread:
    """The core of one client in one process."""

    def __init__(self, settings: Settings, observed: Counter[str]) -> None:
        if in_thread(threading.get_native_id).result() == threading.get_native_id():  # Renewals need a real one.
            raise Invalid("gevent or eventlet has made threads into greenlets: use a pool of processes or real threads")
        self._settings, self._observed = settings, observed
        self._observer: Observer | None = None
        self._jobs: dict[Scope, asyncio.Task[None]] = {}
        # A forked child would share an epoll instance, and its clean-up would unregister the parent's sockets.
        self._selector = getattr(selectors, "PollSelector", selectors.SelectSelector)()
        self.loop = _Loop(self._selector)
        self._ready, self.closing = threading.Event(), asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="intentledger", daemon=True)
        self._thread.start()
        self._ready.wait()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._main())

    async def _main(self) -> None:
        self._cluster = Cluster(self._settings)
        self._renewer = Renewer(self._cluster.nodes)
        if self._settings.observe_only:
            self._observer = Observer(self._cluster, self._observed)
        self._ready.set()
        await self.closing.wait()
        if self._observer is not None:
            await self._observer.drain()
        closed = Ended("the client is closed")
        self._renewer.close(closed)
        for scope in list(self._jobs):
            scope.cancel(closed)
        if self._jobs:
            await asyncio.wait(self._jobs.values(), timeout=GRACE)
        await self._cluster.unheard.drain(GRACE)

    def launch(self, work: Work[Any], scope: Scope, post: Callable[[Mail], object]) -> None:
        if self.closing.is_set():
            post(_End(failure=Ended("the client is closed")))
            return
        job = Job(self._cluster, self._renewer, scope, post, self._observer)
        context = contextvars.Context()
        if scope.waits is not None:
            context.run(_tracing.traceparent.set, scope.waits.traceparent)
        self._jobs[scope] = self.loop.create_task(self._see_through(work, job), context=context)

    async def _see_through(self, work: Work[Any], job: Job) -> None:
        try:
            result = await work(job)
        except asyncio.CancelledError:
            job.post(_End(failure=Ended("the client is closed")))
        except BaseException as failure:
            job.post(_End(failure=failure))
        else:
            job.post(_End(result))
        finally:
            del self._jobs[job.scope]

    def stop(self) -> None:
        soon(self.loop, self.closing.set)
        wake(self.loop)
        self._thread.join(_STOPS_WITHIN)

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
        self._lock = threading.RLock()  # For starting the core. A signal handler may come in while it is held.
        self._pid = os.getpid()

    def _own_core(self) -> _CoreThread | None:
        if self._pid != os.getpid():  # A server that forks in C may run none of Python's hooks.
            self._enter_process()
        return self._core

    def _start_core(self) -> _CoreThread:
        with self._lock:
            if self._core is None:
                self._core = _CoreThread(self._settings, self.observed)
                atexit.register(self.close)
            return self._core

    def after_fork(self) -> None:
        if self._core is not None:
            self._core.drop_sockets()
        self._enter_process()

    def close(self) -> None:
        """It takes no lock, since the thread that it has interrupted might hold that."""
        self.closed = True
        if (core := self._own_core()) is not None:
            atexit.unregister(self.close)
            core.stop()

    def _submit(self, work: Work[Any], scope: Scope, post: Callable[[Mail], object]) -> None:
        if self.closed:
            raise Ended("the client is closed")
        core = self._own_core() or self._start_core()
        soon(core.loop, core.launch, work, scope, post)
        if self.closed:  # Meanwhile. The core may have stopped before the job came, or have started unseen.
            soon(core.loop, core.closing.set)
            raise Ended("the client is closed")

    def abandon(self, scope: Scope) -> None:
        if (core := self._core) is not None:
            soon(core.loop, scope.cancel, Abandoned("the caller stopped waiting"))

    def run(self, work: Work[T], send: Callable[[Any], object] | None = None) -> T:
        box: queue.SimpleQueue[Mail] = queue.SimpleQueue()
        scope, call = _new_scope(), None
        try:
            self._submit(work, scope, box.put)
            while isinstance(mail := _receive(box), Call):
                call = mail
                if send is not None and call.start():
                    with call:
                        call.returned(send(call.argument))
        except BaseException:
            self.abandon(scope)
            raise
        finally:
            if scope.waits is not None:
                scope.waits.end()
        return _result(mail, call)  # type: ignore[no-any-return]

    async def arun(self, work: Work[T], send: Callable[[Any], Awaitable[object]] | None = None) -> T:
        box, scope, call = _AsyncBox(), _new_scope(), None
        try:
            self._submit(work, scope, box.put)
            while isinstance(mail := await box.receive(), Call):
                call = mail
                if send is not None and call.start():
                    with call, interrupted_by(call.grant._stop):
                        call.returned(await send(call.argument))
        except BaseException:
            self.abandon(scope)
            raise
        finally:
            if scope.waits is not None:
                scope.waits.end()
        return _result(mail, call)  # type: ignore[no-any-return]


_engines: weakref.WeakSet[Engine] = weakref.WeakSet()
_parents_cores: list[_CoreThread] = []
"""Kept from the garbage collector, which would run the clean-up of the parent's attempts here."""


def _after_fork() -> None:
    for engine in list(_engines):
        engine.after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


def _new_scope() -> Scope:
    return Scope(_tracing.Waits() if _tracing.is_on() else None)


def _receive(box: queue.SimpleQueue[Mail]) -> Mail:
    if (pulse := while_waiting.get(None)) is None:
        return box.get()
    while True:
        with suppress(queue.Empty):
            return box.get(timeout=pulse.every)
        pulse.beat()


class _AsyncBox:
    """A queue for one task, which another thread fills."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._mail: list[Mail] = []
        self._came = self._loop.create_future()

    def put(self, mail: Mail) -> None:
        self._mail.append(mail)
        soon(self._loop, self._wake)

    def _wake(self) -> None:
        if not self._came.done():
            self._came.set_result(None)

    async def receive(self) -> Mail:
        pulse = while_waiting.get(None)
        while not self._mail:
            if self._came.done():
                self._came = self._loop.create_future()
            if pulse is None:
                await self._came
            elif not (await asyncio.wait([self._came], timeout=pulse.every))[0]:
                pulse.beat()
        return self._mail.pop(0)


def _result(end: _End, call: Call | None) -> Any:
    if call is not None and call.signal is not None:
        raise call.signal
    if end.failure is not None:
        raise end.failure.error if isinstance(end.failure, Unsent) else end.failure
    return end.result


def interrupted_by(stop: Latch) -> Interruption:
    """Cancels the body when `stop` is set, from any thread, and raises its value instead."""
    body = Interruption()
    stop.listen(body.cut_soon)
    return body
