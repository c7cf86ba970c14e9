"""A ledger for one test, and the retries that it stages."""

from concurrent import futures
from contextlib import ExitStack, suppress
from typing import Any, Self, get_args

from .._base import cluster_job
from .._blocking import Ledger
from .._core.cluster import Cluster
from .._gen.intentledger.v1 import review_pb
from .._provider import Provider
from ..errors import Fenced, TaskClosed
from ._fake import FakeProvider
from ._node import running_node
from ._process import Agent, Halt, Point, connect, start


class LocalLedger:
    """A real, empty ledger of one node. It runs $INTENTLEDGER_BIN, or else `intentledger` from the PATH."""

    def __init__(self) -> None:
        with ExitStack() as started:
            self.address = started.enter_context(running_node())
            self.ledger = started.enter_context(connect(Ledger, self.address))
            """A client that no fault touches, for setting up and for looking at the outcome."""
            self._started = started.pop_all()

    def serve(self, provider: Provider) -> None:
        """Sets a provider, and runs its checks and cancellations until the ledger is closed."""
        self.ledger.set_provider(provider)
        self.ledger.serve(provider)

    def fake_provider(self, name: str) -> FakeProvider:
        """Serves a provider in memory under this name."""
        fake = FakeProvider(name)
        self.serve(fake.provider)
        return fake

    def crash_and_retry(self, agent: Agent, first: Any, second: Any, *, at: Point = "after_call", call: int = 1) -> Any:
        """Runs `agent(ledger, first)` until it crashes at a point, and then `agent(ledger, second)`.

        Each run has a new client: an AsyncLedger if the agent is an `async def`, and otherwise a Ledger. The crash
        comes when the `call`-th provider call gets to the point. This returns or raises what the retry does.

        As after a real kill, the first run does not clean up. It stays halted until the ledger is closed.
        """
        halt = _checked_halt(at, call)
        crashed = self._run_until(halt, agent, first)
        self._started.callback(futures.wait, [crashed])
        self._started.callback(halt.resume, crashed=True)
        self._end_leases(halt)
        return start(agent, second, self.address).result()

    def freeze_and_retry(
        self, agent: Agent, first: Any, second: Any, *, at: Point = "after_call", call: int = 1
    ) -> Any:
        """As `crash_and_retry`, but the first run is only paused. It wakes after the retry, and runs to its end."""
        halt = _checked_halt(at, call)
        frozen = self._run_until(halt, agent, first)
        try:
            self._end_leases(halt)
            return start(agent, second, self.address).result()
        finally:
            halt.resume(crashed=False)
            futures.wait([frozen])

    def _run_until(self, halt: Halt, agent: Agent, choice: Any) -> futures.Future[Any]:
        run = start(agent, choice, self.address, halt)
        futures.wait([run, halt.reached], return_when=futures.FIRST_COMPLETED)
        if not halt.reached.done():
            raise AssertionError(
                f"the first run ended before {halt.point} of call {halt.call}, so nothing was tested: "
                f"{halt.passes} calls got there through the client that the agent was given"
            ) from run.exception()
        futures.wait(halt.polls.copy())
        return run

    def _end_leases(self, halt: Halt) -> None:
        """A fence does what the end of a lease would, and spares the test that wait."""
        for attempt in list(halt.attempts):
            fence = review_pb.FenceAttemptRequest(attempt=attempt, note="the test has halted its run", keeps_rank=True)
            with suppress(Fenced, TaskClosed):
                self.ledger._engine.run(cluster_job(Cluster.do, fence, review_pb.FenceAttemptResponse))

    def close(self) -> None:
        """Stops the node, and deletes its data."""
        self._started.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _checked_halt(point: Point, call: int) -> Halt:
    if point not in get_args(Point):
        raise ValueError(f"at must be one of {', '.join(get_args(Point))}, not {point!r}")
    if not isinstance(call, int) or call < 1:
        raise ValueError(f"call counts from 1, so it cannot be {call!r}")
    return Halt(point, call)
