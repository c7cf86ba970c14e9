"""Repeats an operation until some node gives a final answer."""

import asyncio
import copy
import itertools
import math
import random
import time
from typing import Any, TypeVar

from protobuf import Message

from .. import errors
from .._accounts import account_from, holder_from
from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from .._model import Claim, intent_from
from .._settings import Settings
from .._values import decode
from .link import Link
from .nodes import Nodes
from .turnstile import turnstile
from .unsent import UnheardReports

R = TypeVar("R", bound=Message[Any])

_MAX_OP_BYTES = (8 << 20) - 1024
_MAX_OP_PARTS = (1 << 17) - 1024
_POLL_SPREAD = 2.0  # In a crowd, the polls that a failover has cut off must not all come back at once.
# With no answer for so long, it is an outage and no failover. A node that is in touch may be only slow.
_OUTAGE_WITH_NO_LINK, _OUTAGE = 1.25, 5.0
_WAITING = pb.BeginRequest, pb.ClaimRequest, pb.ClaimAllRequest, pb.OpenTurnRequest, pb.ResolveRequest
# By gRPC status code.
_TRANSIENT, _EXHAUSTED = (1, 4, 14), 8
_FAILURES = {3: errors.Invalid, 5: errors.NotFound, 7: errors.Denied, 8: errors.Overloaded, 16: errors.Denied}
_ENDINGS = {pb.Reason.FENCED: errors.Fenced, pb.Reason.CLOSED: errors.TaskClosed}
_REFUSALS = {
    pb.Reason.BUSY: errors.Busy,
    pb.Reason.UNRESOLVED: errors.Unresolved,
    pb.Reason.CONFLICT: errors.Conflict,
    pb.Reason.DRIFT: errors.Drift,
    pb.Reason.OVER_BUDGET: errors.OverBudget,
    pb.Reason.KEPT: errors.Kept,
    pb.Reason.UNDONE: errors.Undone,
    pb.Reason.UNMET: errors.NeedsUnmet,
    pb.Reason.UNFOUNDED: errors.Unfounded,
    pb.Reason.STALE: errors.Stale,
    pb.Reason.DIFFERS: errors.Differs,
    pb.Reason.WITHHELD: errors.Withheld,
    pb.Reason.PROVIDER_DOWN: errors.ProviderDown,
}


def _size_of(request: Message[Any]) -> int:
    """A request that would break the shared stream fails here, alone."""
    try:
        size = len(request.to_binary())
    except (TypeError, ValueError, OverflowError) as e:
        raise errors.Invalid(f"{type(request).__name__}: {e}") from None
    if size > _MAX_OP_BYTES:
        raise errors.Invalid(f"the request is {size} bytes, and the limit is {_MAX_OP_BYTES}")
    if size > _MAX_OP_PARTS and _parts_of(request) > _MAX_OP_PARTS:
        raise errors.Invalid(f"the request has a list that is far past its limit: over {_MAX_OP_PARTS} entries in all")
    return size


def _parts_of(value: object) -> int:
    """Counts nested messages, and the entries of lists and maps, as a node does."""
    if isinstance(value, Message):
        return 1 + sum(_parts_of(value[field]) for field in value)
    return sum(max(_parts_of(entry), 1) for entry in value) if isinstance(value, list | dict) else 0


def _task_of(request: Message[Any]) -> str:
    """The name whose partition serves a request."""
    if isinstance(request, pb.PollChoresRequest):
        return request.provider
    first = request.claims[0] if isinstance(request, pb.ClaimAllRequest) else request
    return getattr(getattr(first, "attempt", first), "task", "")


def error_of(e: wire.Error) -> errors.LedgerError:
    if e.refusal is not None and e.refusal.reason in _ENDINGS:
        return _ENDINGS[e.refusal.reason](e.message)
    if e.refusal is not None and e.refusal.reason in _REFUSALS:
        return _refused(e.message, e.refusal)
    return _FAILURES.get(e.code, errors.LedgerError)(e.message)


def _refused(message: str, details: pb.Refusal) -> errors.Refused:
    kind = errors.Unmet if details.missing else errors.NotPerformed if details.declined else _REFUSALS[details.reason]
    refusal = kind(message, [Claim(c) for c in details.claims], details.advice)
    refusal.standing, refusal.may_pass = [Claim(c) for c in details.standing], details.may_pass
    if not details.advice:
        refusal._is_for_the_model, refusal.advice = False, f"Not done: {message}"
    if details.cancelled is not None:
        refusal.cancelled = [Claim(details.cancelled)]
    if isinstance(refusal, errors.Undone):
        refusal.result, refusal.finish = decode(details.result), details.finish
        refusal.changed_by = list(details.changed_by)
    if isinstance(refusal, errors.Unresolved):
        refusal.ahead = list(details.ahead)
    if isinstance(refusal, errors.ProviderDown):
        refusal.retry_after = details.retry_after_ms / 1000
    if isinstance(refusal, errors.Stale):
        refusal.view = details.view
    if isinstance(refusal, errors.Unmet):
        refusal.intents = [intent_from(i) for i in details.missing] or [c.intent for c in refusal.claims]
    if isinstance(refusal, errors.Conflict):
        refusal.version = details.version
        refusal.holder = None if details.holder is None else holder_from(details.holder)
    if isinstance(refusal, errors.OverBudget) and details.account is not None:
        refusal.account = account_from(details.account)
    return refusal


def _backoff(failures: int) -> float:
    """Nothing after the first, since the node has already waited for an election."""
    return random.uniform(0.5, 1) * min(0.01 * (1 << min(failures, 6)), 0.4) if failures else 0


class Cluster:
    def __init__(self, settings: Settings) -> None:
        self.timeout = settings.timeout
        self.nodes = Nodes(settings)
        self.unheard = UnheardReports(self.do)
        self._answers, self._answers_at_outage = 0, -1

    def is_outage(self, waited: float) -> bool:
        """Whether a wait for an answer shows one. It then lasts until any answer comes. Safe on any thread."""
        if waited >= (_OUTAGE if self.nodes.links() else _OUTAGE_WITH_NO_LINK):
            self._answers_at_outage = self._answers
        return self._answers_at_outage == self._answers

    async def connect(self) -> None:
        if not await self.nodes.await_link("", time.monotonic() + self.timeout):
            raise self._timed_out(None)

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        """Every operation is safe to repeat. With `elsewhere`, it first goes to another node than the usual one."""
        task, size, start = _task_of(request), _size_of(request), time.monotonic()
        wait_ms = getattr(request, "wait_ms", 0)
        deadline = start + self.timeout + wait_ms / 1000
        last: errors.LedgerError | None = None
        may_have_landed = False
        for failures in itertools.count():
            tries = elsewhere and not failures
            link = self.nodes.pick(task, tries)
            if link is None or failures:
                link = await self._link_after_outage(request, task, deadline, may_have_landed=may_have_landed)
            if link is None:
                break
            answer, served_by = await link.exchange(request, response, size, deadline, failures)
            if isinstance(answer, response):
                self._answers += 1
                if task and served_by is not None:
                    self.nodes.served(task, link, served_by)
                return answer
            pause, may_have_landed = _backoff(failures), True
            if not isinstance(answer, wire.Error):
                last = last or link.failure  # A node's own word, such as HELD, says more.
            elif answer.code in _TRANSIENT:
                last = errors.Unavailable(answer.message)
                self.nodes.doubt(link, task)
            elif answer.code == _EXHAUSTED and answer.refusal is not None:
                last, may_have_landed = errors.Overloaded(answer.message), False
                # Never sooner than asked. The jitter widens, to spread a backlog.
                asked = max(answer.refusal.retry_after_ms / 1000, 0.01)
                pause = asked + random.uniform(0, min(asked * (1 << min(failures, 5)), 2))
            else:
                raise error_of(answer)
            if self.nodes.crowded and wait_ms and isinstance(request, pb.PollChoresRequest):
                pause += random.uniform(0, _POLL_SPREAD)
            await asyncio.sleep(min(pause, deadline - time.monotonic()))
            if time.monotonic() >= deadline:
                break
            if isinstance(request, _WAITING):  # Its wait would otherwise start again at each node.
                request = copy.copy(request)
                request.wait_ms = max(wait_ms - math.ceil((time.monotonic() - start) * 1000), 0)
        raise self._timed_out(last)

    async def _link_after_outage(
        self, request: Message[Any], task: str, deadline: float, *, may_have_landed: bool
    ) -> Link | None:
        """The Begins that have piled up meanwhile take their turns again."""
        link = await self.nodes.await_link(task, deadline)
        if link is None or not isinstance(request, pb.BeginRequest):
            return link
        await turnstile.enter(may_have_landed=may_have_landed)
        return await self.nodes.await_link(task, deadline) if time.monotonic() < deadline else None

    def _timed_out(self, last: errors.LedgerError | None) -> errors.LedgerError:
        last = last or self.nodes.trouble()
        kind = errors.Overloaded if isinstance(last, errors.Overloaded) else errors.Unavailable
        return kind(f"no answer within {self.timeout} s" + (f" (last failure: {last})" if last else ""))
