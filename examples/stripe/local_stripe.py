"""A local server with Stripe's rules for idempotency keys, for testing the recipe.

A key replays the first result once execution has started, a decline or a 500 included, until it
expires. Other arguments under it are a 400, and a concurrent duplicate a 409. Those two, a 429, a 401
and a validation error are not stored. Search lags.
"""

import json
import re
import threading
import time
from collections import deque
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

API_KEY = "sk_test_local"
Answer = tuple[int, dict[str, Any]]


def _error(status: int, kind: str, code: str = "") -> Answer:
    return status, {"error": {"type": kind, "code": code, "message": code or kind}}


class LocalStripe(ThreadingHTTPServer):
    def __init__(self, key_life: float = 24 * 60 * 60) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.key_life, self.search_lag, self.refund_status = key_life, 0.0, "succeeded"
        self.faults: deque[str] = deque()
        """One for each coming create: "unsent", "lost", "429", "500", "500-acted" or "slow"."""
        self.payments: list[dict[str, Any]] = []
        self.refunds: list[dict[str, Any]] = []
        self.answers: list[int] = []
        """The statuses of the creates that arrived."""
        self._keys: dict[str, tuple[float, dict[str, str], Answer | None]] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def post(self, path: str, key: str, params: dict[str, str], fault: str) -> Answer:
        if fault == "429":
            return _error(429, "invalid_request_error", "rate_limit")
        if int(params.get("amount", 50)) < 50:
            return _error(400, "invalid_request_error", "amount_too_small")
        with self._lock:
            since, first, answer = self._keys.get(key, (-self.key_life, params, None))
            if time.monotonic() - since < self.key_life:
                if first != params:
                    return _error(400, "idempotency_error")
                return answer or _error(409, "invalid_request_error", "idempotency_key_in_use")
            self._keys[key] = since, _, _ = time.monotonic(), params, None
        time.sleep(1.5 if fault == "slow" else 0)
        with self._lock:
            answer = self._refund(params) if path == "/v1/refunds" else self._pay(params, fault)
            self._keys[key] = since, params, answer
        return answer

    def _pay(self, params: dict[str, str], fault: str) -> Answer:
        if params["payment_method"] == "pm_card_chargeDeclined":
            return _error(402, "card_error", "card_declined")
        payment = {"object": "payment_intent", "id": f"pi_{len(self.payments) + 1}", "status": "succeeded"}
        if fault != "500":
            token, amount = params["metadata[slot_token]"], int(params["amount"])
            self.payments.append(
                payment | {"amount": amount, "metadata": {"slot_token": token}, "created": time.time()}
            )
        return _error(500, "api_error") if fault.startswith("500") else (200, payment)

    def _refund(self, params: dict[str, str]) -> Answer:
        if any(r["payment_intent"] == params["payment_intent"] for r in self.refunds):
            return _error(400, "invalid_request_error", "charge_already_refunded")
        amount = next(p["amount"] for p in self.payments if p["id"] == params["payment_intent"])
        refund = {"object": "refund", "id": f"re_{len(self.refunds) + 1}", "status": self.refund_status}
        self.refunds.append(refund | params | {"amount": amount})
        return 200, refund

    def get(self, path: str, params: dict[str, str]) -> Answer:
        if path == "/v1/refunds":
            refunds = [r for r in self.refunds if r["payment_intent"] == params["payment_intent"]]
            return 200, {"object": "list", "data": refunds}
        token = re.findall(r"^metadata\['slot_token'\]:'(\w+)'$", params["query"])[0]
        indexed = [p for p in self.payments if time.time() - p["created"] >= self.search_lag]
        return 200, {"object": "search_result", "data": [p for p in indexed if p["metadata"]["slot_token"] == token]}


class _Handler(BaseHTTPRequestHandler):
    server: LocalStripe

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        self._reply(self._stranger() or self.server.get(url.path, dict(parse_qsl(url.query))))

    def do_POST(self) -> None:
        params = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        create = self.path == "/v1/payment_intents"
        fault = self.server.faults.popleft() if create and self.server.faults else ""
        if fault == "unsent":
            return
        answer = self._stranger() or self.server.post(self.path, self.headers["Idempotency-Key"], params, fault)
        if create:
            self.server.answers.append(answer[0])
        if fault not in ("lost", "slow"):
            self._reply(answer)

    def _stranger(self) -> Answer | None:
        return None if self.headers["Authorization"] == f"Bearer {API_KEY}" else _error(401, "invalid_request_error")

    def _reply(self, answer: Answer) -> None:
        self.send_response(answer[0])
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(answer[1]).encode())

    def log_message(self, *_: Any) -> None:
        pass
