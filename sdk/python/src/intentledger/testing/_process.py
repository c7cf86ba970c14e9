"""One run of an agent, on a thread and a client of its own, which can be halted as its process could."""

import asyncio
import contextvars
import copy
import inspect
import sys
import sysconfig
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path
from types import FrameType
from typing import Any, Literal, TypeVar

from protobuf import Message

from .._asyncio import AsyncLedger
from .._blocking import Ledger
from .._core.cluster import Cluster, R
from .._core.inbox import soon
from .._core.leases import Renewer
from .._core.link import TICK, Link
from .._core.unsent import UnheardReports
from .._engine import Engine, Job, Work
from .._gen.intentledger.v1 import ledger_pb as pb
from .._grant import Grant
from .._settings import Settings
from ..errors import Ended

T = TypeVar("T")
Client = TypeVar("Client", Ledger, AsyncLedger)
Agent = Callable[[Any, Any], Any]
Point = Literal["before_call", "after_call", "after_commit"]

_LONGEST_POLL_MS = 50
_LIBRARIES = "<", str(Path(__file__).parents[1]), *map(sysconfig.get_path, ("stdlib", "purelib", "platlib"))


class Crashed(BaseException):
    """Unwinds a crashed run once its test is over. It is no Exception, so that the agent's handlers do not go on."""


class Halt:
    """Where a run stops, and what becomes of it."""

    def __init__(self, point: Point, call: int) -> None:
        self.point, self.call = point, call
        self.passes = 0
        self.attempts: list[pb.Attempt] = []
        """All that the run has begun."""
        self.polls: set[Future[None]] = set()
        """Those for chores that the node has yet to answer."""
        self.thread = 0
        """The id of the one on which the agent was called."""
        self.reached: Future[None] = Future()
        self._lock = threading.Lock()
        self._resumed = threading.Event()
        self.crashed = self._unwinding = False

    @property
    def silent(self) -> bool:
        return self.crashed or (self.reached.done() and not self._resumed.is_set())

    def resume(self, *, crashed: bool) -> None:
        self.crashed = self.crashed or crashed
        self._resumed.set()

    def arrive(self, point: Point, grant: Grant | None = None) -> None:
        """Blocks the caller and the agent's event loop while the run is halted."""
        with self._lock:
            self.passes += point == self.point
            if point == self.point and self.passes == self.call:
                if grant is not None:
                    # The worst case: nothing that the SDK does can hold this call back any more.
                    if (write := grant._start_read()) is not None:
                        write.block()
                    grant._end_read()
                self._halt_event_loop()
                self.reached.set_result(None)
        self._wait()

    def watch(self, frame: FrameType, event: str, _: object) -> None:
        """The profile hook of the agent's thread, which halts that too if the call was on another.

        It halts only where the test's own code makes a call. A library may hold a lock that the retry needs.
        """
        if not self.silent or self._unwinding or event not in ("call", "c_call"):
            return
        caller = frame.f_back if event == "call" else frame
        if caller is not None and not caller.f_code.co_filename.startswith(_LIBRARIES):
            self._wait()

    def _wait(self) -> None:
        if self.reached.done():
            self._resumed.wait()
        if self.crashed:
            self._unwinding = True
            raise Crashed

    def _halt_event_loop(self) -> None:
        """It would go on if the call is on another thread. Only its thread's stack shows which loop that is."""
        frame = sys._current_frames().get(self.thread)
        while frame is not None and frame.f_code is not asyncio.BaseEventLoop.run_forever.__code__:
            frame = frame.f_back
        if frame is not None:
            soon(frame.f_locals["self"], self._resumed.wait)


class _GatedCluster:
    """As much of a Cluster and its Nodes as attempts use. Nothing passes, either way, while the run is halted."""

    def __init__(self, cluster: Cluster, halt: Halt) -> None:
        self._cluster, self._halt = cluster, halt
        self.nodes, self.timeout, self.unheard = cluster.nodes, cluster.timeout, UnheardReports(self.do)
        self.pick, self.doubt, self.hurry = cluster.nodes.pick, cluster.nodes.doubt, cluster.nodes.hurry

    def links(self) -> list[Link]:
        return [] if self._halt.silent else self._cluster.nodes.links()

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        await self._awake()
        if isinstance(request, pb.PollChoresRequest) and not self._halt.reached.done():
            return await self._poll(request, response)
        answer = await self._cluster.do(request, response, elsewhere=elsewhere)
        if isinstance(request, pb.BeginRequest) and isinstance(answer, pb.BeginResponse) and answer.attempt is not None:
            self._halt.attempts.append(answer.attempt)
        await self._awake()
        return answer

    async def _poll(self, request: pb.PollChoresRequest, response: type[R]) -> R:
        """It is short, so that the kit can wait it out. The run would be handed the retry's check, and sit on it."""
        request = copy.copy(request)
        request.wait_ms = min(request.wait_ms, _LONGEST_POLL_MS)
        answered: Future[None] = Future()
        self._halt.polls.add(answered)
        try:
            answer = response() if self._halt.silent else await self._cluster.do(request, response)
        finally:
            self._halt.polls.discard(answered)
            answered.set_result(None)
        await self._awake()
        return answer

    async def _awake(self) -> None:
        while self._halt.silent:
            if self._halt.crashed:
                raise Ended("the test has crashed this run")
            await asyncio.sleep(TICK)


class _HaltingEngine(Engine):
    def __init__(self, settings: Settings, halt: Halt) -> None:
        super().__init__(settings)
        self._halt = halt
        self._gate: tuple[Cluster, Renewer] | None = None

    def _gated(self, work: Work[T]) -> Work[T]:
        async def gated(job: Job) -> T:
            if self._gate is None:
                gate: Any = _GatedCluster(job.cluster, self._halt)
                self._gate = gate, Renewer(gate)
            cluster, renewer = self._gate
            return await work(replace(job, cluster=cluster, renewer=renewer))

        return gated

    def _before_call(self, granted: Grant | list[Grant]) -> None:
        self._halt.arrive("before_call", granted[0] if isinstance(granted, list) else granted)

    def run(self, work: Work[T], send: Callable[[Any], object] | None = None) -> T:
        called = False

        def watched(granted: Any) -> object:
            nonlocal called
            assert send is not None
            self._before_call(granted)
            receipt = send(granted)
            called = True
            self._halt.arrive("after_call")
            return receipt

        result = super().run(self._gated(work), None if send is None else watched)
        if called:
            self._halt.arrive("after_commit")
        return result

    async def arun(self, work: Work[T], send: Callable[[Any], Awaitable[object]] | None = None) -> T:
        called = False

        async def watched(granted: Any) -> object:
            nonlocal called
            assert send is not None
            self._before_call(granted)
            receipt = await send(granted)
            called = True
            self._halt.arrive("after_call")
            return receipt

        result = await super().arun(self._gated(work), None if send is None else watched)
        if called:
            self._halt.arrive("after_commit")
        return result


def connect(kind: type[Client], address: str, halt: Halt | None = None) -> Client:
    """A client of the local node, whatever key and CA the environment has for a real cluster."""
    client = kind(address)
    settings = client._engine._settings
    settings.key, settings.tls = "", None
    if halt is not None:
        client._engine = _HaltingEngine(settings, halt)
    return client


def start(agent: Agent, choice: Any, address: str, halt: Halt | None = None) -> Future[Any]:
    """Runs the agent in the background. The future has what it returned or raised, once its client is closed."""
    outcome: Future[Any] = Future()

    async def run_async() -> Any:
        async with connect(AsyncLedger, address, halt) as ledger:
            return await agent(ledger, choice)

    def run_blocking() -> Any:
        with connect(Ledger, address, halt) as ledger:
            return agent(ledger, choice)

    def run() -> None:
        if halt is not None:
            halt.thread = threading.get_ident()
            sys.setprofile(halt.watch)
        try:
            outcome.set_result(asyncio.run(run_async()) if inspect.iscoroutinefunction(agent) else run_blocking())
        except BaseException as error:
            outcome.set_exception(error)

    # An executor's thread would keep the interpreter from exiting after an agent that hangs.
    threading.Thread(target=contextvars.copy_context().run, args=(run,), name="agent", daemon=True).start()
    return outcome
