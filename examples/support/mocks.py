"""Three plain REST APIs that know nothing of the ledger: python mocks.py [PORT]

    /payments  POST /refunds. It honours Idempotency-Key.
    /desk      POST /tickets and /sandboxes, GET /tickets?reference=R, and DELETE /tickets/ID.
    /mail      POST /send. It takes no key, and cannot be searched.

GET /books lists all that they have done.
With DELAY=0.2, a call takes up to 0.2 s before it acts, and as long again after.
"""

import json
import os
import random
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, urlparse

Row = dict[str, Any]

DELAY = float(os.environ.get("DELAY", "0"))
ORDER_TOTAL = 10_000
LOCK = threading.Lock()
BOOKS: list[Row] = []
KEYS: dict[str, tuple[Row, tuple[int, Row]]] = {}


def act(path: str, body: Row, key: str | None) -> tuple[int, Row]:
    with LOCK:
        if key in KEYS:
            first, answer = KEYS[key]
            return answer if first == body else (409, {"error": "the key was used with another body"})
        if body.get("cents", 0) > ORDER_TOTAL:
            answer = 422, {"error": "more than the order's total"}
        else:
            BOOKS.append({"id": str(1001 + len(BOOKS)), "path": path, **body})
            answer = 201, dict(BOOKS[-1])
        if key:
            KEYS[key] = body, answer
        return answer


class Api(BaseHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass

    def reply(self, status: int, body: object) -> None:
        data = json.dumps(body).encode()
        try:
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)
        except OSError:
            pass  # The caller has died.

    def do_GET(self) -> None:
        url = urlparse(self.path)
        reference = parse_qs(url.query).get("reference", [""])[0]
        if url.path == "/books":
            self.reply(200, BOOKS)
        elif url.path.startswith("/desk/"):
            self.reply(200, [row for row in BOOKS if row["path"] == url.path and row.get("reference") == reference])
        else:
            self.reply(404, {"error": "there is no search here"})

    def do_DELETE(self) -> None:
        for row in BOOKS:
            if f"{row['path']}/{row['id']}" == self.path:
                row["deleted"] = True
        self.reply(200, {})

    def do_POST(self) -> None:
        try:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        except (TypeError, ValueError):
            return self.reply(400, {"error": "the body is not JSON"})
        key = self.headers.get("Idempotency-Key") if self.path.startswith("/payments/") else None
        time.sleep(random.uniform(0, DELAY))
        status, answer = act(self.path, body, key)
        time.sleep(random.uniform(0, DELAY))
        return self.reply(status, answer)


if __name__ == "__main__":
    ThreadingHTTPServer.request_queue_size = 256
    server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1]) if len(sys.argv) > 1 else 8080), Api)
    print(f"http://127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()
