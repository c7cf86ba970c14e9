"""Polls for a provider's chores, and runs its functions."""

import asyncio
import inspect
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from .._clock import now
from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from .._provider import Finding, Provider, can_check, finding_message, remember, traits_of
from .._tracing import ChoreSpans
from .._values import MAX_PAYLOAD
from ..errors import Invalid, LedgerError, NotFound, Unavailable
from .cluster import Cluster
from .scope import GRACE, in_thread, spawn
from .wait import MIN_ROUND

_log = logging.getLogger("intentledger")

# An idle worker keeps two polls parked, or one in a crowd. It adds one for each batch in progress, so in a storm they
# double with every round trip. Those extra ones lapse soon after.
_IDLE_POLLS, _EXTRA_WAIT = 2, 1.0
_MAX_WORKING_IDS = 1000
_ANSWERS = {
    pb.ChoreKind.CHECK: ("exists", "pending", "confirmed", "ended", "barred", "absent", "unknown", "throttled"),
    pb.ChoreKind.CANCEL: ("cancelled", "kept", "ended", "unknown", "throttled"),
}


@dataclass(eq=False)
class _Batch:
    chores: list[pb.Chore]
    polled: float
    """When its poll was sent. The ages in its chores were taken at some time after that."""
    received: float = field(default_factory=time.monotonic)
    threads: list[Future[Any]] = field(default_factory=list)


class Server:
    """One provider's worker. Blocking functions run on threads, and coroutines on the user's loop."""

    def __init__(self, cluster: Cluster, provider: Provider, user_loop: asyncio.AbstractEventLoop | None) -> None:
        self._cluster, self._provider, self._user_loop = cluster, provider, user_loop
        self._traits = traits_of(provider)
        self._polls: set[asyncio.Task[None]] = set()
        self._batches: dict[_Batch, asyncio.Task[None]] = {}
        self.pid = os.getpid()
        self._pulses: list[asyncio.Task[None]] = []  # One, once it has started.
        self._stopped = False
        self._warned, self._was_unset = -math.inf, False

    async def start(self) -> None:
        """Fails if the worker cannot serve at all, as when its key is refused."""
        p = self._provider
        if self._user_loop is None and any(map(inspect.iscoroutinefunction, (p.check, p.cancel, p.check_batch))):
            raise Invalid(f"provider {p.name!r} has async functions, so serve it from an AsyncLedger")
        remember(p)
        try:
            await self._poll(0)
        except (Unavailable, NotFound) as e:  # An outage ends, and an operator may be about to set the provider.
            self._warn("polling failed, and will be repeated", e)
        self._pulses.append(spawn(self._keep_working()))
        self._top_up()

    async def stop(self) -> None:
        """Gives the chores in hand a moment, since a finding has cost a provider request."""
        self._stopped = True
        for task in (*self._pulses, *self._polls):
            task.cancel()
        if self._batches:
            for task in (await asyncio.wait(self._batches.values(), timeout=GRACE))[1]:
                task.cancel()

    def _top_up(self) -> None:
        """Every poll has room for the batch that it may bring."""
        busy, idle = len(self._batches), 1 if self._cluster.nodes.crowded else _IDLE_POLLS
        while not self._stopped and len(self._polls) < min(idle + busy, self._provider.max_batches - busy):
            longest = self._traits.longest_poll
            wait = longest if len(self._polls) < idle else min(longest, _EXTRA_WAIT)
            self._polls.add(spawn(self._park(math.ceil(wait * 1000))))

    async def _park(self, wait_ms: int) -> None:
        try:
            if not await self._poll(wait_ms):
                await asyncio.sleep(MIN_ROUND)
        except LedgerError as e:
            self._warn("polling failed, and will be repeated", e)
            await asyncio.sleep(1)
        self._polls.discard(asyncio.current_task())
        self._top_up()

    async def _poll(self, wait_ms: int) -> bool:
        request, sent = self._poll_request(wait_ms=wait_ms), now()
        if chores := list((await self._cluster.do(request, pb.PollChoresResponse)).chores):
            batch = _Batch(chores, sent)
            self._batches[batch] = spawn(self._work(batch))
        return bool(chores)

    def _poll_request(self, **fields: Any) -> pb.PollChoresRequest:
        p, heeds = self._provider, self._traits.heeds_search_only
        return pb.PollChoresRequest(provider=p.name, cannot_cancel=p.cancel is None, heeds_search_only=heeds, **fields)

    async def _keep_working(self) -> None:
        """Tells the cluster which slow chores are still in hand."""
        pulse = max(self._provider.chore_timeout / 5, 0.01)
        while True:
            await asyncio.sleep(pulse)
            ids = [c.id for b in self._batches if time.monotonic() - b.received >= pulse for c in b.chores]
            for i in range(0, len(ids), _MAX_WORKING_IDS):
                spawn(self._still_working(ids[i : i + _MAX_WORKING_IDS]))

    async def _still_working(self, ids: list[str]) -> None:
        with suppress(LedgerError, TimeoutError):  # The next pulse tries again.
            async with asyncio.timeout(self._provider.chore_timeout):
                await self._cluster.do(self._poll_request(working=ids), pb.PollChoresResponse)

    async def _work(self, batch: _Batch) -> None:
        """One provider request at a time, since that is what the provider's limits take a batch to be."""
        together = [c for c in batch.chores if c.kind == pb.ChoreKind.CHECK and self._provider.check_batch]
        alone = [[c] for c in batch.chores if c.kind != pb.ChoreKind.CHECK or not together]
        try:
            for part in filter(None, [together, *alone]):
                await self._settle(await self._find(batch, part))
            batch.chores = []
            # A thread cannot be stopped. One that has timed out keeps its batch's place, which bounds them.
            for thread in batch.threads:
                with suppress(Exception):
                    await asyncio.wrap_future(thread)
        finally:  # However it ended, its chores must no longer be named as in hand.
            del self._batches[batch]
            self._top_up()

    async def _find(self, batch: _Batch, chores: list[pb.Chore]) -> list[pb.Finding]:
        """What a function gets wrong is "unknown", so that it neither voids a claim nor spoils other findings."""
        p, kind = self._provider, chores[0].kind
        checking = kind == pb.ChoreKind.CHECK
        claims = [Claim(c.claim, born=batch.polled - c.age_ms / 1000, for_check=checking) for c in chores]
        present = time.time() + self._traits.future_tolerance
        answers = [Finding("unknown")] * len(chores)
        spans, failed = ChoreSpans(kind.name.lower(), claims), False
        try:
            if checking and p.check_batch is not None:
                got = list(await self._run(batch, p.check_batch, claims, spans))
                if len(got) != len(claims):
                    raise Invalid(f"{len(got)} findings for {len(claims)} claims")
                answers = got
            elif (function := p.check if checking else p.cancel) is not None:
                answers = [await self._run(batch, function, claims[0], spans)]
        except Exception as e:
            failed = True
            self._warn(f"the {kind.name.lower()} of {claims[0].token} failed, and will be repeated", e)
        findings: list[pb.Finding] = []
        for chore, claim, answer in zip(chores, claims, answers, strict=True):
            try:
                if not isinstance(answer, Finding) or answer.outcome not in _ANSWERS[kind]:
                    raise Invalid(f"a {kind.name.lower()} must return a Finding that is one of {_ANSWERS[kind]}")
                finding = finding_message(claim.task, claim.token, answer)
                if answer.outcome == "exists" and not finding.pending:
                    self._withhold_verdict(finding, claim)
                if answer.outcome == "cancelled" and chore.claim is not None and chore.claim.amended:
                    finding.covers_amendments = answer.covers_amendments or claim._amended_was_read
                spans.end(len(findings), answer.outcome, failed)
            except Invalid as e:
                spans.end(len(findings), "unknown", True)
                self._warn(f"the answer about {claim.token} does not fit", e)
                finding = finding_message(claim.task, claim.token, Finding("unknown"))
            finding.chore_id, finding.stamped_in_future = chore.id, claim.claimed_at > present
            finding.no_check = checking and not can_check(p)
            findings.append(finding)
        return findings

    def _withhold_verdict(self, finding: pb.Finding, claim: Claim) -> None:
        """A record that a check has merely found may still say "on request"."""
        finding.receipt_only = True  # The effect may have become pending since its chore was handed out.
        if claim.pending:
            finding.pending, finding.receipt = True, claim.raw_receipt
            advice = 'return Finding("confirmed", receipt) once it is final, and Pending(receipt) until then'
            self._warn(f"{claim.token} stays pending, since its check gave no verdict", Invalid(advice))

    async def _run(self, batch: _Batch, function: Callable[[Any], Any], argument: Any, spans: ChoreSpans) -> Any:
        def call() -> Any:
            with spans.current():
                return function(argument)

        async with asyncio.timeout(self._provider.timeout):
            if inspect.iscoroutinefunction(function):
                result = function(argument)
            else:
                batch.threads.append(in_thread(call))
                result = await asyncio.wrap_future(batch.threads[-1])
            if inspect.isawaitable(result) and self._user_loop is not None:
                awaited = _awaited(result, spans)
                running = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(awaited, self._user_loop))
                try:
                    await asyncio.wait([running])
                finally:
                    running.cancel()
                # On the user's side, which must not end this worker's task.
                if running.cancelled() or isinstance(running.exception(), asyncio.CancelledError):
                    raise LedgerError("the coroutine was cancelled")
                return running.result()
            return result

    async def _settle(self, findings: list[pb.Finding]) -> None:
        while findings:
            count, size = 0, 0
            while count < len(findings) and size < MAX_PAYLOAD:
                count, size = count + 1, size + len(findings[count].receipt)
            try:
                await self._cluster.do(pb.SettleRequest(findings=findings[:count]), pb.SettleResponse)
            except LedgerError as e:
                self._warn(f"the finding about {findings[0].token} was not recorded", e)
            findings = findings[count:]

    def _warn(self, what: str, error: Exception) -> None:
        """At most once a second, so that an outage does not flood the log, and once that the provider is not set."""
        unset = isinstance(error, NotFound)
        if time.monotonic() - self._warned >= 1 and not (unset and self._was_unset):
            self._warned, self._was_unset = time.monotonic(), unset
            _log.warning("provider %r: %s: %r", self._provider.name, what, error)


async def _awaited(result: Awaitable[Any], spans: ChoreSpans) -> Any:
    with spans.current():
        return await result
