"""Talks to the ledger in the background for a client in observe-only mode, whose callers must never wait for it.

docs/observe-only.md describes what every SDK does in this mode, and the names that they share.
"""

import asyncio
import logging
import math
import secrets
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime

from .._model import Intent, Performed
from .._options import EffectOptions, effect_of
from .._provider import Finding, Provider
from ..errors import Denied, Unavailable
from . import step as steps
from . import task as tasks
from .attempt import AttemptState, Step
from .call import Call
from .cluster import Cluster
from .effect import Effect
from .leases import Renewer
from .perform import perform
from .scope import GRACE, Scope, spawn
from .worker import Server

_log = logging.getLogger("intentledger")

WARNING = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: every call goes out, duplicates included"
SHADOW = Provider("observe-only", check=lambda _: Finding("barred"), cancel=lambda _: Finding("cancelled"))
"""Stands for all providers in the ledger, so that no real worker is given a chore, and no claim is left waiting."""
BACKLOG_FULL = Unavailable("too many calls are waiting to be judged")
_MAX_BACKLOG = 10_000
_JOB_TIMEOUT = 30.0

Job = Callable[[Scope], Awaitable[object]]


class Observer:
    def __init__(self, cluster: Cluster, renewer: Renewer, counts: Counter[str]) -> None:
        self.cluster, self._renewer, self._counts = cluster, renewer, counts
        self._queues: dict[str, deque[Job]] = {}
        """By task. The first job of each is running."""
        self._backlog = 0
        self._idle = asyncio.Event()
        self._idle.set()
        self._preparing, self._prepared = asyncio.Lock(), False
        self._warned = -math.inf

    @property
    def full(self) -> bool:
        return self._backlog >= _MAX_BACKLOG

    def later(self, task: str, job: Job) -> None:
        """Runs a job after the task's earlier ones."""
        self._backlog += 1
        self._idle.clear()
        queue = self._queues.setdefault(task, deque())
        queue.append(job)
        if len(queue) == 1:
            spawn(self._work(task, queue))

    def set_later(self, task: str, request: Callable[[], Awaitable[object]]) -> None:
        """Sends settings that a caller would otherwise wait for on its way to a call."""
        if self.full:
            self._warn(BACKLOG_FULL)
        else:
            self.later(task, lambda scope: scope.wait(request()))

    async def _work(self, task: str, queue: deque[Job]) -> None:
        while queue:
            scope = Scope()
            late = Unavailable(f"no verdict within {_JOB_TIMEOUT} s")
            timer = asyncio.get_running_loop().call_later(_JOB_TIMEOUT, scope.cancel, late)
            try:
                await queue[0](scope)
            except Exception as error:  # The task's later jobs must run whatever it was.
                self._warn(error)
            timer.cancel()
            queue.popleft()
            self._backlog -= 1
        del self._queues[task]
        if not self._queues:
            self._idle.set()

    async def drain(self) -> None:
        """Gives the backlog a moment, so that a short program's calls are judged too."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._idle.wait(), GRACE)

    async def begin(self, scope: Scope, step: Step) -> AttemptState:
        """Begins a protected attempt, for calls at the shadow provider."""
        await scope.wait(self._prepare())
        return await steps.begin(self.cluster, self._renewer.add, scope, step)

    async def _prepare(self) -> None:
        async with self._preparing:
            if not self._prepared:
                with suppress(Denied):  # With an agent's key, an operator must have set it.
                    await tasks.set_provider(self.cluster, SHADOW, None)
                await Server(self.cluster, SHADOW, None).start()
                self._prepared = True

    def unjudged(self, error: Exception) -> None:
        self._warn(error)
        self._counts["unjudged"] += 1

    async def judged(self, scope: Scope, step: Step, effect: Effect, verdict: str) -> None:
        """Counts a call. One that protection would have changed is also logged, and put on the day's list."""
        entry = {"task": step.task, "step": step.name, "kind": effect.intent.kind, "provider": effect.request.provider}
        try:
            if verdict != "granted":
                message = "intentledger: a call went out UNPROTECTED, and protection would have stepped in: %s %s"
                _log.warning(message, verdict, entry)
                await self._list(scope, verdict, entry)
        finally:
            self._counts[verdict] += 1

    async def _list(self, scope: Scope, verdict: str, entry: dict[str, str]) -> None:
        name = secrets.token_hex(16)
        a = await self.begin(scope, Step(f"{SHADOW.name}:{datetime.now(UTC).date()}", name))
        try:
            options: EffectOptions = {"provider": SHADOW.name, "request": entry, "amount": 1, "finish": True}
            await record(a, scope, Intent(verdict, name), options, None)
        finally:
            await steps.release(a)

    def _warn(self, error: Exception) -> None:
        """At most once a second, so that an outage does not flood the log."""
        if time.monotonic() - self._warned >= 1:
            self._warned = time.monotonic()
            _log.warning("intentledger: observe-only mode could not use the ledger: %r", error)


async def record(a: AttemptState, scope: Scope, intent: Intent, options: EffectOptions, receipt: object) -> Performed:
    """Performs an effect whose call does nothing but return the receipt."""

    def answer(call: Call) -> None:
        if call.start():
            call.returned(receipt)

    return await perform(a, scope, answer, effect_of(a.ref, intent, options), None, None)
