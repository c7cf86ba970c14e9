"""Keeps a link to every address, and repeats an operation until some node gives a final answer."""

import asyncio
import copy
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

from protobuf import Message, Oneof

from .. import errors
from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from .._model import Claim
from .._settings import Address, Settings
from .._values import decode
from .link import TICK, Link, ReviewCall
from .routes import Routes
from .scope import spawn

R = TypeVar("R", bound=Message[Any])

RENEW_BATCH = 1000
_MAX_OP_BYTES = 8 << 20
_LONG_REDIAL = 1.0
# An operation's field in Op, by the type of its request.
_FIELDS = {field.value.message.name: field.name for field in wire.Op.desc().fields if field.name != "id"}  # type: ignore[union-attr]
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
}


@contextmanager
def _checking(request: Message[Any]) -> Iterator[None]:
    try:
        yield
    except (TypeError, ValueError, OverflowError) as e:
        raise errors.Invalid(f"{type(request).__name__}: {e}") from None


def wrap(request: Message[Any]) -> tuple[wire.Op, int]:
    """Returns the operation and its size. One that would break the shared stream fails here, alone."""
    with _checking(request):
        op = wire.Op(request=Oneof(_FIELDS[type(request).__name__], request))  # type: ignore[arg-type]
        size = len(op.to_binary())
    if size > _MAX_OP_BYTES:
        raise errors.Invalid(f"the request is {size} bytes, and the limit is {_MAX_OP_BYTES}")
    return op, size


def _task_of(request: Message[Any]) -> str:
    if isinstance(request, pb.RenewRequest):
        return request.attempts[0].task
    first = request.claims[0] if isinstance(request, pb.ClaimAllRequest) else request
    return getattr(getattr(first, "attempt", first), "task", "")


def _with_wait_left(request: Message[Any], spent: float) -> wire.Op:
    """Takes the time spent off a request's wait, which would otherwise start again at each node."""
    if isinstance(request, pb.BeginRequest | pb.ClaimRequest | pb.ClaimAllRequest | pb.ResolveRequest):
        request = copy.copy(request)
        request.wait_ms = max(request.wait_ms - math.ceil(spent * 1000), 0)
    return wrap(request)[0]


def _final(e: wire.Error) -> errors.LedgerError:
    if e.refusal is not None and e.refusal.reason in _ENDINGS:
        return _ENDINGS[e.refusal.reason](e.message)
    if e.refusal is not None and e.refusal.reason in _REFUSALS:
        return _refused(e.message, e.refusal)
    return _FAILURES.get(e.code, errors.LedgerError)(e.message)


def _refused(message: str, details: pb.Refusal) -> errors.Refused:
    refusal = _REFUSALS[details.reason](message, [Claim(c) for c in details.claims])
    refusal.standing = [Claim(c) for c in details.standing]
    if isinstance(refusal, errors.Undone):
        refusal.result, refusal.finish = decode(details.result), details.finish
    if isinstance(refusal, errors.Conflict):
        refusal.version = details.version
    return refusal


def _backoff(failures: int) -> float:
    """Nothing after the first, since the node has already waited for an election."""
    return random.uniform(0.5, 1) * min(0.01 * (1 << min(failures, 6)), 0.4) if failures else 0


class Cluster:
    """A request goes to its task's leader if that has a link, and otherwise to the first that is up.

    Any node serves any request. One that fails goes last.
    """

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._up: list[Link] = []
        self._down: dict[Address, errors.LedgerError] = {}
        self._changed = asyncio.Event()
        self._routes = Routes(wire.GetRoutesResponse())
        self._gathering: dict[bool, tuple[list[pb.Attempt], asyncio.Task[pb.RenewResponse]]] = {}
        for address in random.sample(settings.addresses, len(settings.addresses)):
            spawn(self._keep_linked(address))
        spawn(self._watch())

    def links(self) -> list[Link]:
        return [link for link in self._up if link.failure is None and not link.aside]

    def doubt(self, link: Link) -> None:
        self._routes.forget(str(link.address))
        if link in self._up:
            self._up.remove(link)
            self._up.append(link)

    async def _keep_linked(self, address: Address) -> None:
        failures = 0
        while True:
            link, began = Link(address, self._settings, self._report_silent), time.monotonic()
            self._down[address] = await link.run(self._linked, self._announce)
            if link in self._up:
                self._up.remove(link)
                if time.monotonic() - began >= _LONG_REDIAL:
                    failures = 0
            self._announce()
            failures += 1
            await asyncio.sleep(1 if isinstance(link.failure, errors.Denied) else _backoff(failures))
            await self._rest(random.uniform(0.5, 1) * min(0.05 * (1 << min(failures, 5)), _LONG_REDIAL) + began)

    async def _rest(self, until: float) -> None:
        """While another node is up there is no hurry, and a fleet must not bury a slow node in connections."""
        with suppress(TimeoutError):
            async with asyncio.timeout(until - time.monotonic()):
                while self.links():
                    await self._changed.wait()

    def _linked(self, link: Link, routes: wire.GetRoutesResponse) -> None:
        if not self._up:  # A node that has just come back knows less than the answers have taught us.
            self._routes = Routes(routes)
        self._up.append(link)
        self._down.pop(link.address, None)
        self._announce()

    def _report_silent(self, address: str) -> None:
        self._routes.forget(address)
        for link in self._up:
            if str(link.address) == address:
                link.report_silent()

    def _announce(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(TICK)
            for link in self._up:
                link.tick(is_last=self.links() == [link])

    async def _link(self, task: str, elsewhere: bool) -> Link:
        while not (links := self.links()):
            if len(self._down) == len(self._settings.addresses):  # One node's word may be its own fault.
                for failure in self._down.values():
                    if isinstance(failure, errors.Denied):
                        raise errors.Denied(str(failure))
            await self._changed.wait()
        for link in links:
            if link.cluster != links[0].cluster:  # Each would grant the same slot.
                raise errors.Invalid(f"{links[0].address} and {link.address} belong to different clusters")
        leader = self._routes.leader(task)
        usual = next((link for link in links if str(link.address) == leader), links[0])
        return random.choice([link for link in links if link is not usual] or links) if elsewhere else usual

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        """Every operation is safe to repeat. With `elsewhere`, it first goes to another node than the usual one."""
        op, size = wrap(request)
        task = _task_of(request)

        start = time.monotonic()

        async def ask(link: Link, failures: int) -> object:
            sending = _with_wait_left(request, time.monotonic() - start) if failures else op
            result = await link.exchange(sending, size, failures)
            if result is None or result.response is None:
                return None
            if result.served_by and isinstance(result.response.value, response):
                self._routes.learn(task, result.served_by)
            return result.response.value

        return await self._repeat(ask, response, task, getattr(request, "wait_ms", 0) / 1000, elsewhere)

    async def renew_together(self, ref: pb.Attempt, *, elsewhere: bool) -> pb.RenewResponse:
        """Shares one renewal with the others that are asked for within a tick. The answer is for them all."""
        if elsewhere not in self._gathering:
            refs: list[pb.Attempt] = []
            self._gathering[elsewhere] = refs, spawn(self._renew_gathered(refs, elsewhere))
        refs, answer = self._gathering[elsewhere]
        refs.append(ref)
        if len(refs) == RENEW_BATCH:
            del self._gathering[elsewhere]
        return await asyncio.shield(answer)

    async def _renew_gathered(self, refs: list[pb.Attempt], elsewhere: bool) -> pb.RenewResponse:
        await asyncio.sleep(TICK)
        if len(refs) < RENEW_BATCH:
            del self._gathering[elsewhere]
        return await self.do(pb.RenewRequest(attempts=refs), pb.RenewResponse, elsewhere=elsewhere)

    async def review(self, call: ReviewCall, request: Any, response: type[R]) -> R:
        """As `do`, for a call of the Review service that is safe to repeat."""
        with _checking(request):
            request.to_binary()
        return await self._repeat(
            lambda link, failures: link.review(call, request, failures), response, request.task, 0
        )

    async def _repeat(
        self,
        ask: Callable[[Link, int], Awaitable[object]],
        response: type[R],
        task: str,
        wait: float,
        elsewhere: bool = False,
    ) -> R:
        last: errors.LedgerError | None = None
        failures = 0
        try:
            async with asyncio.timeout(self._settings.timeout + wait):
                while True:
                    link = await self._link(task, elsewhere and not failures)
                    answer = await ask(link, failures)
                    if isinstance(answer, response):
                        return answer
                    pause = _backoff(failures)
                    if not isinstance(answer, wire.Error):
                        last = last or link.failure  # A node's own word, such as HELD, says more.
                    elif answer.code in _TRANSIENT:
                        last = errors.Unavailable(answer.message)
                        self.doubt(link)
                    elif answer.code == _EXHAUSTED and answer.refusal is not None:
                        last = errors.Overloaded(answer.message)
                        # Never sooner than asked. The jitter widens, to spread a backlog.
                        asked = max(answer.refusal.retry_after_ms / 1000, 0.01)
                        pause = asked + random.uniform(0, min(asked * (1 << min(failures, 5)), 2))
                    else:
                        raise _final(answer)
                    failures += 1
                    await asyncio.sleep(pause)
        except TimeoutError:
            last = last or next(iter(self._down.values()), None)
            kind = errors.Overloaded if isinstance(last, errors.Overloaded) else errors.Unavailable
            detail = "" if last is None else f" (last failure: {last})"
            raise kind(f"no answer within {self._settings.timeout} s{detail}") from None
