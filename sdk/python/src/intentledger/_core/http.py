"""HTTP/1.1 to one node: calls of their own, and the upgrade of a connection to a stream. See docs/api.md."""

import asyncio
import base64
import json
import socket
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, NamedTuple

import h11
from protobuf import Message

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import stream_pb as wire
from .._settings import Address, Settings, session_to_resume
from .._tracing import traceparent
from ..errors import Denied
from .scope import in_thread

READ_BYTES = 1 << 20
UNAVAILABLE = 14
_CODES = {"invalid_argument": 3, "not_found": 5, "permission_denied": 7, "resource_exhausted": 8}
_CODES |= {"failed_precondition": 9, "unimplemented": 12, "internal": 13, "unauthenticated": 16}
_UNARY = [("content-type", "application/proto")]
_UPGRADE = [("content-type", "application/connect+proto"), ("connection", "upgrade"), ("upgrade", "connect-stream")]


class Connection(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    http: h11.Connection


def error_from(text: bytes, *, last_message: bool = False) -> wire.Error:
    """Reads a Connect error. Anything else, such as a proxy's page, counts as unavailable."""
    try:
        error = json.loads(text)["error"] if last_message else json.loads(text)
        values = (d["value"] for d in error.get("details", ()) if d["type"] == pb.Refusal.desc().type_name)
        refusal = next((pb.Refusal.from_binary(base64.b64decode(value + "==")) for value in values), None)
        return wire.Error(code=_CODES.get(error["code"], UNAVAILABLE), message=error["message"], refusal=refusal)
    except (ValueError, LookupError, TypeError, AttributeError):
        return wire.Error(code=UNAVAILABLE, message=f"it answered {text[:100]!r}")


class Http:
    """It keeps its idle connections, so a link's first call and its stream share one handshake."""

    def __init__(self, address: Address, settings: Settings) -> None:
        self._address, self._settings = address, settings
        self._ips: deque[str] = deque()
        self._idle: list[Connection] = []

    async def look_up(self, turn: int) -> None:
        """It has no time limit: a silent name server takes 5 s to give way to the next. `turn` picks the first IP."""
        node = self._address
        if self._settings.key and not self._settings.tls and not node.is_loopback():
            raise Denied(f"not sending the API key to {node} without TLS")
        found = await asyncio.wrap_future(in_thread(socket.getaddrinfo, node.host, node.port, 0, socket.SOCK_STREAM))
        self._ips = deque(sorted({str(entry[4][0]) for entry in found}))
        self._ips.rotate(turn)

    async def connect(self, handshake_delay: Callable[[], float]) -> None:
        """Makes the first connection. Once that has been accepted, it is silent for `handshake_delay` seconds."""
        self._idle.append(await self._dial(handshake_delay))

    async def call(self, service: str, request: Message[Any], response: type[Message[Any]]) -> Any:
        """Returns the response or an Error."""
        procedure = f"{service}/{type(request).__name__.removesuffix('Request')}"
        headers = [*_UNARY, ("traceparent", parent)] if (parent := traceparent.get()) else _UNARY
        status, body, connection = await self._post(procedure, headers, request.to_binary())
        if tls := connection.writer.get_extra_info("ssl_object"):  # Its ticket has come before the answer.
            self._settings.sessions[self._address] = tls.session
        if connection.http.their_state is h11.DONE:
            connection.http.start_next_cycle()
            self._idle.append(connection)
        else:
            connection.writer.transport.abort()
        if body.startswith(b"Client sent an HTTP request to an HTTPS server"):
            raise Denied(f"node {self._address} speaks TLS: set INTENTLEDGER_CA or use an https:// address")
        return response.from_binary(body) if status == 200 else error_from(body)

    async def upgrade(self) -> Connection | None:
        """Returns None behind a proxy that passes no upgrades. One that speaks HTTP/2 to the node answers 502."""
        try:
            status, _, connection = await self._post("Stream/Exchange", _UPGRADE, b"")
        except ConnectionError:  # If the node has gone, the next call shows that.
            return None
        if status == 101:
            return connection
        connection.writer.transport.abort()
        return None

    def close(self) -> None:
        while self._idle:
            self._idle.pop().writer.transport.abort()

    async def _post(self, procedure: str, headers: list[tuple[str, str]], body: bytes) -> tuple[int, bytes, Connection]:
        while self._idle and self._idle[-1].reader.at_eof():
            self._idle.pop().writer.transport.abort()
        reader, writer, http = connection = self._idle.pop() if self._idle else await self._dial()
        headers = [("host", str(self._address)), ("content-length", str(len(body))), *headers]
        if self._settings.key:
            headers.append(("authorization", f"Bearer {self._settings.key}"))
        head = http.send(h11.Request(method="POST", target=f"/intentledger.v1.{procedure}", headers=headers))
        writer.write(head + http.send(h11.Data(body)) + http.send(h11.EndOfMessage()))
        status, answer = 0, bytearray()
        try:
            while status != 101 and not isinstance(event := http.next_event(), h11.EndOfMessage):
                if event is h11.NEED_DATA:
                    http.receive_data(await reader.read(READ_BYTES))
                elif isinstance(event, h11.Data):
                    answer += event.data
                elif isinstance(event, h11.Response | h11.InformationalResponse):
                    status = event.status_code
        except BaseException as e:
            writer.transport.abort()
            if isinstance(e, h11.ProtocolError):
                raise ConnectionError("it hung up, or does not speak HTTP/1.1") from None
            raise
        return status, bytes(answer), connection

    def _refuse_if_revoked(self, writer: asyncio.StreamWriter) -> None:
        if self._settings.revoked.names(int(writer.get_extra_info("peercert")["serialNumber"], 16)):
            writer.transport.abort()
            raise Denied(f"the certificate of node {self._address} has been revoked")

    async def _dial(self, handshake_delay: Callable[[], float] = lambda: 0) -> Connection:
        tls, connected = self._settings.tls, await self._reach()
        options: dict[str, Any] = {"ssl": tls, "server_hostname": self._address.host} if tls else {}
        session_to_resume.set(self._settings.sessions.get(self._address))
        try:
            await asyncio.sleep(handshake_delay())
        except asyncio.CancelledError:
            connected.close()
            raise
        streams = await asyncio.open_connection(sock=connected, limit=READ_BYTES, **options)
        if tls:
            self._refuse_if_revoked(streams[1])
        return Connection(*streams, h11.Connection(h11.CLIENT))

    async def _reach(self) -> socket.socket:
        """If one IP address of the name refuses, this tries the next. A silent one fails it, until the next turn."""
        ips = self._ips.copy()
        while True:
            ip = ips.popleft()
            try:
                with ExitStack() as on_failure:
                    family = socket.AF_INET6 if ":" in ip else socket.AF_INET
                    reaching = on_failure.enter_context(socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
                    reaching.setblocking(False)
                    await asyncio.get_running_loop().sock_connect(reaching, (ip, self._address.port))
                    on_failure.pop_all()
                    return reaching
            except OSError:
                if not ips:
                    raise
