"""A REST API that keeps its own books, and fails before acting, after acting, or by acting late."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse


class Shop(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, port: int, note: Callable[..., None]) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.note, self.lock, self.ids = note, threading.Lock(), itertools.count(1)
        self.fails = True
        self.made: dict[int, dict] = {}
        self.answers: dict[str, tuple[int, dict]] = {}  # By idempotency key

    def make(self, route: str, body: dict, job: str, attempt: str | None, key: str | None) -> tuple[int, dict]:
        with self.lock:
            if key in self.answers:
                return self.answers[key]
            answer = 402, {"error": "declined"}
            if random.random() > 0.05:
                record = body | {"id": next(self.ids)}
                self.made[record["id"]], answer = record, (201, record)
                self.note(k="made", route=route, job=job, attempt=attempt, body=record)
            if key:
                self.answers[key] = answer
            return answer

    def cancel(self, number: int) -> tuple[int, None]:
        with self.lock:
            if self.made.pop(number, None) is None:
                return 404, None
            self.note(k="cancelled", id=number)
            return 204, None

    def search(self, field: str, value: str) -> tuple[int, list]:
        with self.lock:
            return 200, [record for record in self.made.values() if record.get(field) == value]


class Handler(BaseHTTPRequestHandler):
    server: Shop

    def do_POST(self) -> None:
        text = self.rfile.read(length := int(self.headers["Content-Length"]))
        if len(text) == length:  # Otherwise the gateway has died.
            names = [self.headers[name] for name in ("X-Job", "X-Try", "Idempotency-Key")]
            self.serve(lambda: self.server.make(self.path, json.loads(text), *names))

    def do_DELETE(self) -> None:
        self.serve(lambda: self.server.cancel(int(self.path.rpartition("/")[2])))

    def do_GET(self) -> None:
        self.serve(lambda: self.server.search(*parse_qsl(urlparse(self.path).query)[0]))

    def serve(self, act: Callable[[], tuple[int, object]]) -> None:
        fault = random.choices(["", "before", "after", "hang up", "late", "throttle"], [88, 2, 3, 3, 2, 2])[0]
        fault *= self.server.fails
        time.sleep(random.uniform(2.1, 3) if fault == "late" else random.uniform(0, 0.2))
        status, body = {"before": (500, None), "throttle": (429, None)}.get(fault) or act()
        if fault == "after":
            status, body = 500, None
        text = b"" if body is None else json.dumps(body).encode()
        with contextlib.suppress(OSError):
            if fault != "hang up":
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)

    def log_message(self, *_: object) -> None:
        pass
