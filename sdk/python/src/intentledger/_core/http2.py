"""One HTTP/2 connection on the core's own loop, as a transport for the generated client.

The client's default transport runs on other threads and reads 16 KiB at a time, and each of those
hand-overs costs more than a small request does.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import cast
from urllib.parse import urlsplit

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes
from pyqwest import Headers, HTTPVersion, Request, Response

from .scope import spawn

_WINDOW, _FRAME = 16 << 20, 1 << 20  # The window bounds what a node may send ahead of our reading.


class Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self._h2 = H2Connection(H2Configuration(header_encoding="latin-1"))
        self._inboxes: dict[int, asyncio.Queue[events.Event | None]] = {}
        self._writable = asyncio.Event()
        self._failure: str | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._h2.initiate_connection()
        self._h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW, SettingCodes.MAX_FRAME_SIZE: _FRAME})
        self._h2.increment_flow_control_window(_WINDOW)
        self._flush()

    def data_received(self, data: bytes) -> None:
        try:
            received = self._h2.receive_data(data)
        except H2Error as e:
            self.close(f"it does not speak HTTP/2 as expected: {e!r}")
            return
        for event in received:
            if isinstance(event, events.WindowUpdated | events.RemoteSettingsChanged):
                self._writable.set()
            elif isinstance(event, events.ConnectionTerminated):
                self.close("it is going away")
            elif (inbox := self._inboxes.get(getattr(event, "stream_id", 0))) is not None:
                inbox.put_nowait(event)
        self._flush()

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "it closed the connection"))

    def close(self, why: str = "the connection is closed") -> None:
        self._failure = self._failure or why
        self._socket.abort()
        self._writable.set()
        for inbox in self._inboxes.values():
            inbox.put_nowait(None)

    def _flush(self) -> None:
        if self._failure is None and (data := self._h2.data_to_send()):
            self._socket.write(data)

    async def execute(self, request: Request) -> Response:
        if self._failure is not None:
            raise ConnectionError(self._failure)
        url, stream = urlsplit(request.url), self._h2.get_next_available_stream_id()
        self._inboxes[stream] = asyncio.Queue()
        pseudo = [(":method", request.method), (":scheme", url.scheme), (":authority", url.netloc), (":path", url.path)]
        self._h2.send_headers(stream, [*pseudo, *request.headers.items()])
        spawn(self._send(stream, request.content))
        while not isinstance(event := await self._next(stream), events.ResponseReceived):
            pass
        headers = {str(name): str(value) for name, value in event.headers}
        status = int(headers.pop(":status"))
        return Response(
            status=status, http_version=HTTPVersion.HTTP2, headers=Headers(headers.items()), content=self._body(stream)
        )

    async def _next(self, stream: int) -> events.Event:
        event = await self._inboxes[stream].get()
        if event is None or isinstance(event, events.StreamReset):
            raise ConnectionError(self._failure or "it reset the stream")
        return event

    async def _body(self, stream: int) -> AsyncIterator[bytes]:
        while not isinstance(event := await self._next(stream), events.StreamEnded):
            if isinstance(event, events.DataReceived):
                if self._failure is None:
                    self._h2.acknowledge_received_data(event.flow_controlled_length, stream)
                    self._flush()
                yield event.data

    async def _send(self, stream: int, content: bytes | AsyncIterator[bytes]) -> None:
        try:
            if isinstance(content, bytes):
                await self._write(stream, content)
            else:
                async for chunk in content:
                    await self._write(stream, chunk)
            self._h2.end_stream(stream)
            self._flush()
        except H2Error:
            pass  # The node has ended the stream, and its reader will say how.

    async def _write(self, stream: int, data: bytes) -> None:
        """The node's flow-control window bounds what is buffered here."""
        sent = 0
        while sent < len(data) and self._failure is None:
            if (room := min(self._h2.local_flow_control_window(stream), self._h2.max_outbound_frame_size)) > 0:
                self._h2.send_data(stream, data[sent : sent + room])
                sent += room
            else:
                self._flush()
                self._writable.clear()
                await self._writable.wait()
        self._flush()
