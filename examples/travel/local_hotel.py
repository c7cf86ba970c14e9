"""A hotel's API with no idempotency at all, a search that lags, and one hotel that is always full."""

import json
import random
import threading
import time
import uuid
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, urlsplit

PRICES = {"Harbour": 10000, "Quay": 12000, "Station": 15000, "Full": 9000}  # A night, in cents.
SEARCH_LAG = 1


class LocalHotel(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, delay: float, lost_replies: float) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.delay, self.lost_replies = f"http://127.0.0.1:{self.server_port}", delay, lost_replies
        self.bookings: dict[str, dict[str, Any]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def book(self, booking: dict[str, Any]) -> tuple[int, Any]:
        if booking["hotel"] == "Full":
            return 409, {"error": "sold out"}
        booking |= {"id": f"HB-{uuid.uuid4().hex[:8]}", "cents": PRICES[booking["hotel"]] * booking["nights"]}
        self.bookings[booking["id"]] = booking | {"status": "confirmed", "at": time.time()}
        return 200, booking

    def cancel(self, name: str) -> tuple[int, Any]:
        self.bookings[name]["status"] = "cancelled"
        return 200, {}

    def search(self, reference: str) -> tuple[int, Any]:
        indexed = (b for b in list(self.bookings.values()) if b["at"] < time.time() - SEARCH_LAG)
        return 200, [booking for booking in indexed if booking["reference"] == reference]


class _Handler(BaseHTTPRequestHandler):
    server: LocalHotel

    def do_GET(self) -> None:
        self._dawdle()
        self._reply(*self.server.search(parse_qs(urlsplit(self.path).query)["reference"][0]))

    def do_POST(self) -> None:
        body, hotel = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server
        self._dawdle()
        answer = hotel.book(json.loads(body)) if self.path == "/bookings" else hotel.cancel(self.path.split("/")[2])
        if random.random() >= hotel.lost_replies:
            self._reply(*answer)

    def _dawdle(self) -> None:
        time.sleep(random.random() * self.server.delay)

    def _reply(self, status: int, body: Any) -> None:
        self._dawdle()
        with suppress(ConnectionError):  # The caller was killed.
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_: Any) -> None:
        pass
