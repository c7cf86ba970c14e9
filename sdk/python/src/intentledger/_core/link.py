"""One connection to one node, carrying all operations on one stream."""

import asyncio
import itertools
import ssl
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import closing
from typing import NamedTuple

from connectrpc.code import Code
from connectrpc.errors import ConnectError
from pyqwest import Client

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from .._gen.intentledger.v1.review_connect import ReviewClient
from .._gen.intentledger.v1.stream_connect import StreamClient
from .._settings import Address, Settings
from ..errors import Denied, LedgerError, Unavailable
from .http2 import Connection

TICK = 0.02
_DIAL_TIMEOUT = 3.0
# A message is cut once it passes either limit, so only its last operation makes it larger.
_MESSAGE_BYTES, _MESSAGE_OPS = 256 << 10, 1000
# Operations of over _LARGE_BYTES take turns for _LARGE_WINDOW bytes, so that renewals never queue behind much, and
# a node is not sent what it could only refuse. One with no answer for _LARGE_HELD_FOR may be parked, and gives way.
_LARGE_BYTES, _LARGE_WINDOW, _LARGE_HELD_FOR = 32 << 10, 2 << 20, 0.5
_ASIDE_FOR = 3.0  # How long a silent link is kept, in case its node is only slow.

_OnUp = Callable[["Link", wire.GetRoutesResponse], None]
ReviewCall = Callable[..., Awaitable[object]]
"""A method of ReviewClient."""


def _as_error(failure: ConnectError) -> wire.Error:
    """The form that a failure has on the stream. Code lists its members in the order of gRPC's numbers, from 1."""
    details = (detail for detail in failure.details if detail.type_name == pb.Refusal.desc().type_name)
    refusal = next((pb.Refusal.from_binary(detail.message_bytes) for detail in details), None)
    return wire.Error(code=list(Code).index(failure.code) + 1, message=failure.message, refusal=refusal)


class _Unsent(NamedTuple):
    id: int
    op: wire.Op
    size: int
    failures: int


class Link:
    """Its queues hold one entry for each caller that is waiting, and are dropped when it fails."""

    def __init__(self, address: Address, settings: Settings) -> None:
        self.address, self._settings = address, settings
        self._ids = itertools.count(1)
        self._waiting: dict[int, asyncio.Future[wire.Result | None]] = {}
        self._queue: deque[_Unsent] = deque()
        self._large_queue: deque[_Unsent] = deque()
        self._large_out: dict[int, tuple[int, float]] = {}  # By id: the size, and when it gives way.
        self._abandoned: list[int] = []
        self._wake = asyncio.Event()
        self._silent = 0  # Ticks; below zero while a large operation is excused.
        self._quiet = 0  # Ticks that the node has said it may be silent for. A new operation ends them.
        self.aside = False
        """It has gone silent, and gets no operations until it speaks."""
        self._cut: asyncio.Timeout | None = None
        self.failure: LedgerError | None = None
        self.cluster = ""

    async def run(self, on_up: _OnUp, on_back: Callable[[], None]) -> LedgerError:
        """Connects and serves until the link fails, and returns why it did."""
        failure: LedgerError = Unavailable(f"node {self.address} closed the connection")
        try:
            await self._serve(on_up, on_back)
        except TimeoutError:
            failure = Unavailable(f"node {self.address} was silent")
        except ssl.SSLCertVerificationError as e:
            failure = Denied(f"the certificate of node {self.address}: {e.verify_message}; check INTENTLEDGER_CA")
        except OSError as e:
            failure = Unavailable(f"node {self.address}: {e}")
            if getattr(e, "reason", "") in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                failure = Denied(f"node {self.address} does not speak TLS, but a CA or an https:// address asks for it")
        except ConnectError as e:
            denied = e.code in (Code.UNAUTHENTICATED, Code.PERMISSION_DENIED)
            failure = (Denied if denied else Unavailable)(f"node {self.address}: {e.message}")
            if self._cut is None and not denied and self._settings.tls is None and await self._speaks_tls():
                failure = Denied(f"node {self.address} speaks TLS: set INTENTLEDGER_CA or use an https:// address")
        finally:
            self.failure = failure
            self._wake.set()
            for op_id in list(self._waiting):
                self._answer(op_id, None)
        return failure

    async def _serve(self, on_up: _OnUp, on_back: Callable[[], None]) -> None:
        node, tls, key = self.address, self._settings.tls, self._settings.key
        async with asyncio.timeout(_DIAL_TIMEOUT):
            _, http = await asyncio.get_running_loop().create_connection(Connection, node.host, node.port, ssl=tls)
        with closing(http):
            url, headers = f"{'https' if tls else 'http'}://{node}", {"authorization": f"Bearer {key}"} if key else {}
            client = StreamClient(url, http_client=Client(http), accept_compression=(), send_compression=None)
            self._reviewer = ReviewClient(url, http_client=Client(http), accept_compression=(), send_compression=None)
            self._headers = headers
            async with asyncio.timeout(_DIAL_TIMEOUT):
                routes = await client.get_routes(wire.GetRoutesRequest(), headers=headers)
            self.cluster = routes.cluster
            async with asyncio.timeout(None) as self._cut:
                on_up(self, routes)
                async for message in client.exchange(self._outgoing(), headers=headers):
                    self._silent, self._quiet = 0, int(message.quiet_ms / 1000 / TICK)
                    if self.aside:
                        self.aside = False
                        on_back()
                    for result in message.results:
                        self._answer(result.id, result)

    async def _speaks_tls(self) -> bool:
        """A TLS server hangs up on a plain client with no word of why, which would look like an outage for ever."""
        trusts_nobody = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            async with asyncio.timeout(self._settings.silence):
                await asyncio.open_connection(self.address.host, self.address.port, ssl=trusts_nobody)
        except OSError as e:
            return isinstance(e, ssl.SSLCertVerificationError)
        return True

    def _answer(self, op_id: int, result: wire.Result | None) -> None:
        if self._large_out.pop(op_id, None):
            self._wake.set()
        answer = self._waiting.pop(op_id, None)
        if answer is not None and not answer.done():
            answer.set_result(result)

    async def exchange(self, op: wire.Op, size: int, failures: int = 0) -> wire.Result | None:
        """Returns None if the link fails first, or is set aside."""
        if self.failure is not None or self.aside:
            return None
        op_id = next(self._ids)
        answer: asyncio.Future[wire.Result | None] = asyncio.get_running_loop().create_future()
        self._waiting[op_id] = answer
        unsent = _Unsent(op_id, op, size, failures)
        if op.request is not None and op.request.field == "renew":
            self._queue.appendleft(unsent)  # A backlog here must not cost a lease.
        elif size > _LARGE_BYTES:
            self._large_queue.append(unsent)
        else:
            self._queue.append(unsent)
        self._wake.set()
        try:
            return await answer
        finally:
            if self._waiting.pop(op_id, None) is not None:
                self._abandoned.append(op_id)
                self._wake.set()

    async def review(self, call: ReviewCall, request: object, failures: int) -> object:
        """Returns the response or an Error. Such a call has no heartbeats, so each try is given longer."""
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT * (1 + failures)):
                return await call(self._reviewer, request, headers=self._headers)
        except TimeoutError:
            return _as_error(ConnectError(Code.UNAVAILABLE, f"node {self.address} was silent"))
        except ConnectError as e:
            return _as_error(e)

    async def _outgoing(self) -> AsyncIterator[wire.ExchangeRequest]:
        while self.failure is None:
            self._release_large()
            ops = self._take_ops()
            abandon, self._abandoned = self._abandoned[:_MESSAGE_OPS], self._abandoned[_MESSAGE_OPS:]
            if ops or abandon:
                yield wire.ExchangeRequest(ops=ops, abandon=abandon, allows_quiet=True)
            else:
                self._wake.clear()
                await self._wake.wait()

    def _release_large(self) -> None:
        while self._large_queue and sum(size for size, _ in self._large_out.values()) < _LARGE_WINDOW:
            unsent = self._large_queue.popleft()
            if unsent.id in self._waiting:
                self._large_out[unsent.id] = unsent.size, time.monotonic() + _LARGE_HELD_FOR
                self._queue.append(unsent)

    def _take_ops(self) -> list[wire.Op]:
        ops: list[wire.Op] = []
        total = 0
        while self._queue and total < _MESSAGE_BYTES and len(ops) < _MESSAGE_OPS:
            op_id, op, size, failures = self._queue.popleft()
            if op_id not in self._waiting:
                continue
            ops.append(wire.Op(id=op_id, request=op.request))
            total += size
            self._quiet = 0
            # A node owes no heartbeat until it has all of an operation, and the path may be slow.
            if excused := (size >> 16) << min(failures, 6):
                self._silent = min(self._silent, -excused)
        return ops

    def tick(self, *, is_last: bool) -> None:
        """Sends the link's operations elsewhere once it has owed an answer and said nothing for too long.

        A node sends heartbeats while an operation is parked, so a long wait is not silence. Silence
        is counted in ticks, not read off the clock: a pause of this process, however long, is one.

        The connection is kept, since a fleet that redials would finish a slow node off. The last link
        is closed, though: its address may be a load balancer's, and lead to another node next time.
        """
        for op_id in [op_id for op_id, (_, until) in self._large_out.items() if until <= time.monotonic()]:
            del self._large_out[op_id]
            self._wake.set()
        if self._quiet > 0:
            self._quiet -= 1
        elif self._waiting or self.aside:
            self._silent += 1
        past_limit = self._silent * TICK - self._settings.silence
        if past_limit >= _ASIDE_FOR or (past_limit >= 0 and is_last):
            self._close()
        elif past_limit >= 0 and not self.aside:
            self._set_aside()

    def _close(self) -> None:
        self.aside = True
        if self._cut and not self._cut.expired():
            self._cut.reschedule(0)

    def _set_aside(self) -> None:
        """The node answers the operations that are abandoned, and so shows when it is back."""
        self.aside = True
        self._abandoned.extend(self._waiting)
        for op_id in list(self._waiting):
            self._answer(op_id, None)
        self._wake.set()
