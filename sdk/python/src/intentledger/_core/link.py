"""One connection to one node, carrying all operations on one stream."""

import asyncio
import itertools
import ssl
import struct
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import closing, suppress
from typing import Any

from protobuf import Message, Oneof

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from .._settings import Address, Settings
from .._tracing import traceparent
from ..errors import Denied, LedgerError, Unavailable
from .http import READ_BYTES, UNAVAILABLE, Connection, Http, error_from
from .scope import spawn

TICK, HEARTBEAT = 0.02, 0.1
_DIAL_TIMEOUT = 3.0
# A node that another has reported as silent gets only this fraction of the usual limit.
_REPORTED_SHARE = 8
# A message is cut once it passes either limit, so only its last operation makes it larger.
_MESSAGE_BYTES, _MESSAGE_OPS = 256 << 10, 1000
# Operations of over _LARGE_BYTES take turns for _LARGE_WINDOW bytes, so that renewals never queue behind much, and
# a node is not sent what it could only refuse. One with no answer for _LARGE_HELD_FOR may be parked, and gives way.
_LARGE_BYTES, _LARGE_WINDOW, _LARGE_HELD_FOR = 32 << 10, 2 << 20, 0.5
_ASIDE_FOR = 3.0  # How long a silent link is kept, in case its node is only slow.
_OnUp = Callable[[wire.GetRoutesResponse], None]
_Unsent = tuple[wire.Op, int, int]  # With its size, and how often it has failed.
# An operation's field in Op, by the type of its request.
_FIELDS = {field.value.message.name: field.name for field in wire.Op.desc().oneofs[0].fields}  # type: ignore[union-attr]
_HEADER, _LAST_MESSAGE = struct.Struct(">BI"), 2  # A message's flags and length.
_DENIALS = 7, 16  # By gRPC status code.


class Link:
    """Its queues hold one entry for each caller that is waiting, and are dropped when it fails."""

    def __init__(
        self, address: Address, settings: Settings, on_change: Callable[[], None], on_silent: Callable[[str], None]
    ) -> None:
        """`on_change` hears that it is set aside or back, and `on_silent` of the members that its node reports."""
        self.address, self._settings, self._on_change, self._on_silent = address, settings, on_change, on_silent
        self._http = Http(address, settings)
        self._streams = True
        """False behind a proxy that passes no upgrades. Each operation is then a call of its own."""
        self._ids = itertools.count(1)
        self._waiting: dict[int, tuple[asyncio.Future[wire.Result | None], float]] = {}  # With its deadline.
        self._queue: deque[_Unsent] = deque()
        self._large_queue: deque[_Unsent] = deque()
        self._large_out: dict[int, tuple[int, float]] = {}  # By id: the size, and when it gives way.
        self._abandoned: list[int] = []
        self._wake = asyncio.Event()
        self.silent = 0.0
        self._silent_from = self._excused_until = 0.0  # Silence counts from the later of these.
        self.in_use = True
        """False once it has failed, and while it is set aside as silent."""
        self.used, self.dial_timeout = False, _DIAL_TIMEOUT
        self.broke = False
        """It failed while it was in use: not for its silence, and not because either side ended it."""
        self.generation = 0
        """The highest that its client has seen. A node that has missed that recovery ends the stream."""
        self._reported = False  # Another node has said that this one is silent, and nothing has come from it since.
        self._cut: asyncio.Timeout | None = None
        self.failure: LedgerError | None = None

    async def run(
        self, turn: int, known: wire.GetRoutesRequest, handshake_delay: Callable[[], float], on_up: _OnUp
    ) -> LedgerError:
        """Connects and serves until the link fails, and returns why it did."""
        failure: LedgerError = Unavailable(f"node {self.address} closed the connection")
        try:
            await self._http.look_up(turn)
            with closing(self._http):
                await self._serve(known, handshake_delay, on_up)
        except LedgerError as e:
            failure = e
        except TimeoutError:
            failure = Unavailable(f"node {self.address} was silent")
        except ssl.SSLCertVerificationError as e:
            failure = Denied(f"the certificate of node {self.address}: {e.verify_message}; check INTENTLEDGER_CA")
        except (OSError, ValueError) as e:  # The second if it is no ledger.
            failure = Unavailable(f"node {self.address}: {e}")
            if getattr(e, "reason", "") in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                failure = Denied(f"node {self.address} does not speak TLS, but a CA or an https:// address asks for it")
        finally:
            self.failure, self._cut, self.broke = failure, None, self.in_use
            self._give_back()
        return failure

    async def _serve(self, known: wire.GetRoutesRequest, handshake_delay: Callable[[], float], on_up: _OnUp) -> None:
        async with asyncio.timeout(self.dial_timeout) as self._cut:
            await self._http.connect(handshake_delay)
            routes = await self._http.call("Stream", known, wire.GetRoutesResponse)
            if isinstance(routes, wire.Error):
                raise self._ended(routes)
            stream = await self._http.upgrade()
            self._cut.reschedule(None)
            if stream is None:
                self._streams = False
                on_up(routes)
                await asyncio.Event().wait()
                return
            sending = spawn(self._send(stream.writer))
            try:
                on_up(routes)
                await self._receive(stream)
            finally:
                sending.cancel()
                stream.writer.transport.abort()

    def _ended(self, error: wire.Error) -> LedgerError:
        return (Denied if error.code in _DENIALS else Unavailable)(f"node {self.address}: {error.message}")

    async def _send(self, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):  # The reader has the reason.
            async for message in self._outgoing():
                data = message.to_binary()
                writer.write(_HEADER.pack(0, len(data)) + data)
                await writer.drain()

    async def _receive(self, stream: Connection) -> None:
        buffer = bytearray(stream.http.trailing_data[0])
        while True:
            while len(buffer) >= _HEADER.size:
                flags, size = _HEADER.unpack_from(buffer)
                if len(buffer) < (end := _HEADER.size + size):
                    break
                message = bytes(buffer[_HEADER.size : end])
                del buffer[:end]
                if flags & _LAST_MESSAGE:
                    self.in_use = False
                    raise self._ended(error_from(message, last_message=True))
                self._heed(wire.ExchangeResponse.from_binary(message))
            if not (data := await stream.reader.read(READ_BYTES)):
                return
            buffer += data
            self.silent, self._silent_from = 0, time.monotonic()  # So a large answer in transit is not silence.

    def _heed(self, message: wire.ExchangeResponse) -> None:
        self._silent_from, self._reported = time.monotonic() + message.quiet_ms / 1000, False
        for address in message.silent:
            self._on_silent(address)
        if not self.in_use and self._cut and self._cut.when() is None:
            self.in_use = True
            self._on_change()
        for result in message.results:
            self._answer(result.id, result)

    def _answer(self, op_id: int, result: wire.Result | None) -> None:
        if self._large_out.pop(op_id, None):
            self._wake.set()
        answer, _ = self._waiting.pop(op_id, (None, 0))
        if answer is not None and not answer.done():
            answer.set_result(result)

    async def exchange(
        self, request: Message[Any], response: type[Message[Any]], size: int, deadline: float, failures: int = 0
    ) -> tuple[object, int | None]:
        """Returns the response or an Error, and on the stream its `served_by`.

        There is no answer if the link fails first or is set aside, or if the deadline passes.
        """
        if not self.in_use:
            return None, None
        self.used, field = True, _FIELDS.get(type(request).__name__)
        if not (field and self._streams):
            return await self._call("Ledger" if field else "Review", request, response, deadline, failures), None
        op = wire.Op(id=next(self._ids), request=Oneof(field, request))  # type: ignore[arg-type]
        if parent := traceparent.get():
            op.traceparent = parent
        answer: asyncio.Future[wire.Result | None] = asyncio.Future()
        now = time.monotonic()
        if self._silent_from > now or not (self._waiting or self.silent):  # It ends any quiet time.
            self._silent_from = now
        self._waiting[op.id] = answer, deadline
        if field == "renew":
            self._queue.appendleft((op, size, failures))  # A backlog here must not cost a lease.
        else:
            (self._large_queue if size > _LARGE_BYTES else self._queue).append((op, size, failures))
        self._wake.set()
        try:
            result = await answer
        except asyncio.CancelledError:
            self._abandon(op.id)
            raise
        return (result.response.value, result.served_by) if result and result.response else (None, None)

    async def _call(
        self, service: str, request: Message[Any], response: type[Message[Any]], deadline: float, failures: int
    ) -> object:
        """A call of its own has no heartbeats, so each try is given longer."""
        limit = _DIAL_TIMEOUT * (1 + failures) + getattr(request, "wait_ms", 0) / 1000
        try:
            async with asyncio.timeout(min(limit, deadline - time.monotonic())):
                answer = await self._http.call(service, request, response)
        except (OSError, ValueError, Denied) as e:
            return wire.Error(code=UNAVAILABLE, message=f"node {self.address}: {e!r}")
        if isinstance(answer, wire.Error) and answer.code == UNAVAILABLE and answer.message.startswith("MOVED:"):
            self.close()  # The next dial is told where to.
        return answer

    def _abandon(self, op_id: int) -> None:
        if op_id in self._waiting:
            self._answer(op_id, None)
            self._abandoned.append(op_id)
            self._wake.set()

    async def _outgoing(self) -> AsyncIterator[wire.ExchangeRequest]:
        while self.failure is None:
            ops = self._take_ops()
            abandon, self._abandoned = self._abandoned[:_MESSAGE_OPS], self._abandoned[_MESSAGE_OPS:]
            if ops or abandon:
                yield wire.ExchangeRequest(ops=ops, abandon=abandon, allows_quiet=True, generation=self.generation)
            else:
                self._wake.clear()
                await self._wake.wait()

    def _take_ops(self) -> list[wire.Op]:
        while self._large_queue and sum(size for size, _ in self._large_out.values()) < _LARGE_WINDOW:
            op, size, _ = unsent = self._large_queue.popleft()
            if op.id in self._waiting:
                self._large_out[op.id] = size, time.monotonic() + _LARGE_HELD_FOR
                self._queue.append(unsent)
        ops: list[wire.Op] = []
        total = 0
        while self._queue and total < _MESSAGE_BYTES and len(ops) < _MESSAGE_OPS:
            op, size, failures = self._queue.popleft()
            if op.id in self._waiting:
                ops.append(op)
                total += size
                # A node owes no heartbeat until it has all of an operation, and the path may be slow.
                if excused := (size >> 16) << min(failures, 6):
                    self._excused_until = time.monotonic() + excused * TICK
        return ops

    def look(self, now: float, slept: float, *, is_last: bool) -> bool:
        """Sends the link's operations elsewhere if it has owed an answer and said nothing for too long.

        A node sends heartbeats while an operation is parked, so a long wait is not silence. A look adds no more
        than was meant to be `slept`, so neither is a pause of this process. It returns whether the link is in doubt.

        The connection is kept, since a fleet that redials would finish a slow node off. The last link
        is closed, though: its address may be a load balancer's, and lead to another node next time.
        """
        for op_id in [op_id for op_id, (_, deadline) in self._waiting.items() if deadline <= now]:
            self._abandon(op_id)
        for op_id in [op_id for op_id, (_, until) in self._large_out.items() if until <= now]:
            del self._large_out[op_id]
            self._wake.set()
        self.silent += slept if self._waiting or not self.in_use else 0
        self.silent = max(min(self.silent, now - max(self._silent_from, self._excused_until)), 0)
        share = _REPORTED_SHARE if self._reported and not is_last else 1
        past_limit = self.silent - self._settings.silence / share
        if past_limit >= _ASIDE_FOR or (past_limit >= 0 and is_last):
            self.close()
        elif past_limit >= 0 and self.in_use:
            self._give_back()
            self._on_change()
        return bool(self._waiting) and (self._reported or self.silent >= HEARTBEAT)

    def report_silent(self) -> bool:
        """Takes another node's word that this one has fallen silent, and says whether that is news.

        It is sent an empty renewal, so that its silence counts from now, and not from when a caller next waits for it.
        """
        is_news, self._reported = not self._reported, True
        if is_news:
            spawn(self.exchange(pb.RenewRequest(), pb.RenewResponse, 0, time.monotonic() + _ASIDE_FOR))
        return is_news

    def owes(self) -> bool:
        return bool(self._waiting)

    def close(self) -> None:
        self.in_use = False
        if self._cut and not self._cut.expired():
            self._cut.reschedule(0)

    def _give_back(self) -> None:
        """A node that is only silent answers the operations that are abandoned, and so shows when it is back."""
        self.in_use = False
        for op_id in list(self._waiting):
            self._abandon(op_id)
