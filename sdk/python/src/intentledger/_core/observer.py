"""Talks to the ledger in the background for a client in observe-only mode, whose callers must never wait for it.

docs/observe-only.md describes what every SDK does in this mode, and the names that they share.
"""

import asyncio
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from contextlib import suppress

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import review_pb
from ..errors import Conflict, Invalid, LedgerError, TaskClosed, Unavailable
from .cluster import Cluster
from .scope import GRACE, spawn

_log = logging.getLogger("intentledger")

WARNING = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: calls go out unchecked, duplicates included"
_MAX_BACKLOG = 10_000
_SETTINGS_WAIT = 30

Job = Callable[[], Awaitable[object]]


class Observer:
    def __init__(self, cluster: Cluster, counts: Counter[str]) -> None:
        self._cluster, self._counts = cluster, counts
        self._queues: dict[str, tuple[deque[Job], asyncio.Task[None]]] = {}
        """By task: its jobs, of which the first is running, and what runs them."""
        self._backlog = 0
        self._warned = -math.inf
        self._refused: dict[str, Conflict] = {}
        """By task: why its first settings were not taken, until a caller has been told."""

    def later(self, task: str, job: Job) -> bool:
        """Runs a job after the task's earlier ones. False if too many are waiting."""
        if self._backlog >= _MAX_BACKLOG:
            self._warn(Unavailable("too many calls are waiting to be recorded"))
            return False
        self._backlog += 1
        if task not in self._queues:
            self._queues[task] = deque(), spawn(self._work(task))
        self._queues[task][0].append(job)
        return True

    async def _work(self, task: str) -> None:
        queue, _ = self._queues[task]
        while queue:
            try:
                await queue[0]()
            except Exception as error:  # The task's later jobs must run whatever it was.
                self._warn(error)
            queue.popleft()
            self._backlog -= 1
        del self._queues[task]

    async def drain(self) -> None:
        """Gives the backlog a moment, so that a short program's calls are recorded too."""
        if self._queues:
            await asyncio.wait([worker for _, worker in self._queues.values()], timeout=GRACE)

    async def preview(self, task: str, call: pb.ClaimRequest) -> pb.ClaimResponse:
        """What a grant would tell the call's tool, once this client's calls are on record. It waits briefly."""
        with suppress(TimeoutError):
            async with asyncio.timeout(GRACE):
                await self._caught_up(task)
                page = await self._cluster.do(pb.GetStandingRequest(task=task, preview=call), pb.GetStandingResponse)
                if page.preview is None:
                    raise Invalid("observe-only mode needs nodes of 0.8.0 or later: upgrade those first")
                return page.preview
        raise Unavailable(f"observe-only mode could not read what stands within {GRACE} s")

    def set_task(self, task: str, send: Job) -> int:
        """Sends a task's first settings in the background, and returns the version that first settings have."""

        async def job() -> None:
            try:
                await send()
            except Conflict as refusal:
                if len(self._refused) < _MAX_BACKLOG:
                    self._refused[task] = refusal
                raise

        self.later(task, job)
        return 1

    async def await_settings(self, task: str) -> Conflict | None:
        """Comes before a read or a change of a task's settings, and waits for those that are on their way.

        If it returns their refusal, the version that their caller holds is that of someone else's settings.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(_SETTINGS_WAIT):
                await self._caught_up(task)
                return self._refused.pop(task, None)
        raise Unavailable(f"observe-only mode could not send what it has of {task} within {_SETTINGS_WAIT} s")

    async def _caught_up(self, task: str) -> None:
        """Waits for the jobs that the task has now, and not for those that keep coming."""
        if task in self._queues:
            done = asyncio.Event()

            async def mark() -> None:
                done.set()

            self._backlog += 1
            self._queues[task][0].append(mark)
            await done.wait()

    def record(self, call: review_pb.ImportRequest) -> None:
        if not self.later(call.task, lambda: self._import(call)):
            self._counts["unjudged"] += 1

    async def _import(self, call: review_pb.ImportRequest) -> None:
        assert call.intent is not None
        try:
            if call.task:  # Its provider must have been set. Providers' settings are queued under the empty name.
                await self._caught_up("")
            verdict = (await self._cluster.do(call, review_pb.ImportResponse)).verdict
        except TaskClosed:
            verdict = "task_closed"
        except LedgerError:
            self._counts["unjudged"] += 1
            raise
        self._judged(verdict, call)

    def _judged(self, verdict: str, call: review_pb.ImportRequest) -> None:
        if verdict != "granted" and call.intent is not None:
            entry = {"task": call.task, "step": call.step, "kind": call.intent.kind, "provider": call.provider}
            what = "it is not on record" if verdict == "unjudged" else "protection would have stepped in"
            message = "intentledger: a call went out UNPROTECTED, and %s: %s %s"
            _log.warning(message, what, verdict, entry | {"token": call.token})
        self._counts[verdict] += 1

    def _warn(self, error: Exception) -> None:
        """At most once a second, so that an outage does not flood the log."""
        if time.monotonic() - self._warned >= 1:
            self._warned = time.monotonic()
            _log.warning("intentledger: observe-only mode could not use the ledger: %r", error)
