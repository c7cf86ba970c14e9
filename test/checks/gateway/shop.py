"""A REST API and an MCP server that keep their own books, and fail before acting, after acting, or by acting late."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse

TEXTS = {name: {"type": "string"} for name in ("job", "subject", "branch", "key", "ref")}
SCHEMA = {"type": "object", "properties": TEXTS | {"text": {"type": "integer"}}}
FAULTS = {"": 86, "before": 2, "after": 3, "hang up": 3, "late": 2, "throttle": 2, "moved": 1.5, "gone": 0.5}  # Percent
TURNED_AWAY = {"before": 500, "throttle": 429, "moved": 307, "gone": 410}
MCP_ANSWERS = {
    "initialize": dict(
        protocolVersion="2025-06-18", capabilities=dict(tools={}), serverInfo=dict(name="shop", version="1")
    ),
    "tools/list": dict(tools=[dict(name=name, inputSchema=SCHEMA) for name in ("wire", "notify", "file", "search")]),
    "ping": {},
}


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
            if "room" in body and any(record.get("room") == body["room"] for record in self.made.values()):
                answer = 409, {"error": "taken"}
            elif random.random() > 0.05:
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

    def call_tool(self, name: str, arguments: dict) -> dict:
        if name == "search":
            status, body = 200, dict(found=self.search("ref", arguments["ref"])[1])
        else:
            status, body = self.make(name, arguments, arguments["job"], None, arguments.get("key"))
        return dict(content=[dict(type="text", text=json.dumps(body))], isError=status == 402)


class Handler(BaseHTTPRequestHandler):
    server: Shop

    def do_POST(self) -> None:
        text = self.rfile.read(length := int(self.headers["Content-Length"]))
        if len(text) < length:  # The gateway has died.
            return
        if self.path == "/mcp":
            self.serve_mcp(json.loads(text))
        else:
            names = [self.headers[name] for name in ("X-Job", "X-Try", "Idempotency-Key")]
            self.serve(lambda: self.server.make(self.path, json.loads(text), *names), names[0], self.path)

    def serve_mcp(self, message: dict) -> None:
        method, params, envelope = message["method"], message.get("params"), dict(jsonrpc="2.0", id=message.get("id"))
        if "id" not in message:
            self.answer(202, None)
        elif method == "tools/call":
            name, arguments = params["name"], params["arguments"]
            self.serve(
                lambda: (200, envelope | dict(result=self.server.call_tool(name, arguments))),
                arguments.get("job"),
                name,
            )
        elif method in MCP_ANSWERS:
            self.answer(200, envelope | dict(result=MCP_ANSWERS[method]))
        else:
            self.answer(200, envelope | dict(error=dict(code=-32601, message="no such method")))

    def do_DELETE(self) -> None:
        if self.path == "/mcp":
            return self.answer(405, None)
        self.serve(lambda: self.server.cancel(int(self.path.rpartition("/")[2])))

    def do_GET(self) -> None:
        if self.path == "/mcp":
            return self.answer(405, None)
        self.serve(lambda: self.server.search(*parse_qsl(urlparse(self.path).query)[0]))

    def serve(self, act: Callable[[], tuple[int, object]], job: str | None = None, route: str = "") -> None:
        fault = random.choices(list(FAULTS), list(FAULTS.values()))[0] * self.server.fails
        if job:
            self.server.note(k="arrived", job=job, route=route, fault=fault)
        time.sleep(random.uniform(2.1, 3) if fault == "late" else random.uniform(0, 0.2))
        status, body = (TURNED_AWAY[fault], None) if fault in TURNED_AWAY else act()
        if fault == "after":
            status, body = 500, None
        if fault != "hang up":
            self.answer(status, body)

    def answer(self, status: int, body: object) -> None:
        text = b"" if body is None else json.dumps(body).encode()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

    def log_message(self, *_: object) -> None:
        pass
