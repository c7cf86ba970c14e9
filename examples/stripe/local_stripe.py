"""A local server for testing the recipe. It follows Stripe's documentation, and was never compared with Stripe.

- A key replays the first result once execution has started, a decline, a 400 or a 500 included, until it
  expires. A replay has the header Idempotent-Replayed, and shows its object as it first was.
- Other arguments under a key are a 400, and a concurrent duplicate a 409. Those two are not stored.
- A 429, a 401 and a validation error come before the key is looked at, and are not stored either.
- `confirm` needs `allowed_payment_method_types` or a return URL. `payment_method_types` is a 400.
- A payment may be `processing`, and end either way. Search lags. Lists come in pages, newest first.
- A refund with no amount is for what is left, and pending refunds count as gone.
"""

import json
import re
import threading
import time
from collections import deque
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, urlsplit

API_KEY = "sk_test_local"
_CREATE = "/v1/payment_intents"
Params = dict[str, str]


class Answer(NamedTuple):
    status: int
    body: dict[str, Any]
    replayed: bool = False


def _error(status: int, code: str = "", kind: str = "invalid_request_error") -> Answer:
    return Answer(status, {"error": {"type": kind, "code": code, "message": code or kind}})


def _invalid(params: Params) -> Answer | None:
    if int(params["amount"]) < 50:
        return _error(400, "amount_too_small")
    if "payment_method_types[0]" in params:
        return _error(400, "payment_method_types_no_longer_supported")
    if params.get("confirm") == "true" and not params.keys() & {"allowed_payment_method_types[0]", "return_url"}:
        return _error(400)
    return None


class LocalStripe(ThreadingHTTPServer):
    """Payment methods: pm_card_chargeDeclined, pm_processing, pm_used (a stored 400), and any other, which pays."""

    def __init__(self, key_life: float = 24 * 60 * 60) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.key_life, self.search_lag, self.refund_status = key_life, 0.0, "succeeded"
        self.faults: deque[str] = deque()
        """One for each coming create: "unsent", "lost", "400", "401", "429", "500", "500-acted" or "slow"."""
        self.payments: list[dict[str, Any]] = []
        self.refunds: list[dict[str, Any]] = []
        self.answers: list[int] = []
        """The statuses of the creates that arrived."""
        self._keys: dict[str, tuple[float, Params, Answer | None]] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def post(self, path: str, key: str, params: Params, fault: str) -> Answer:
        if fault in ("400", "401", "429"):
            return _error(int(fault), "rate_limit" if fault == "429" else "")
        if path == _CREATE and (refusal := _invalid(params)):
            return refusal
        with self._lock:
            since, first, answer = self._keys.get(key, (-self.key_life, params, None))
            if time.monotonic() - since < self.key_life:
                if first != params:
                    return _error(400, kind="idempotency_error")
                return answer._replace(replayed=True) if answer else _error(409, "idempotency_key_in_use")
            since = time.monotonic()
            self._keys[key] = since, params, None
        time.sleep(1.5 if fault == "slow" else 0)
        with self._lock:
            answer = self._execute(path, params, fault)
            self._keys[key] = since, params, answer
        return answer

    def _execute(self, path: str, params: Params, fault: str) -> Answer:
        if path == _CREATE:
            return self._pay(params, fault)
        if path == "/v1/refunds":
            return self.refund(params)
        payment = self._payment(path.removesuffix("/cancel").rpartition("/")[2])
        if payment["status"] != "requires_payment_method":
            return _error(400, "payment_intent_unexpected_state")
        payment["status"] = "canceled"
        return Answer(200, dict(payment))

    def _payment(self, name: str) -> dict[str, Any]:
        return next(p for p in self.payments if p["id"] == name)

    def _pay(self, params: Params, fault: str) -> Answer:
        method = params["payment_method"]
        if method == "pm_card_chargeDeclined":
            return _error(402, "card_declined", "card_error")
        if method == "pm_used":
            return _error(400, "payment_method_unexpected_state")
        payment = {
            "object": "payment_intent",
            "id": f"pi_{len(self.payments) + 1}",
            "status": "processing" if method == "pm_processing" else "succeeded",
            "amount": int(params["amount"]),
            "metadata": {"slot_token": params["metadata[slot_token]"]},
            "created": time.time(),
        }
        if fault != "500":
            self.payments.append(payment)
        return _error(500, kind="api_error") if fault.startswith("500") else Answer(200, dict(payment))

    def refund(self, params: Params) -> Answer:
        payment = self._payment(params["payment_intent"])
        if payment.get("disputed"):
            return _error(400, "charge_disputed")
        gone = sum(r["amount"] for r in self._refunds_of(payment["id"]) if r["status"] in ("succeeded", "pending"))
        left = payment["amount"] - gone
        if not left:
            return _error(400, "charge_already_refunded")
        if (amount := int(params.get("amount", left))) > left:
            return _error(400, "amount_too_large")
        refund = {"object": "refund", "id": f"re_{len(self.refunds) + 1}", "status": self.refund_status}
        metadata = {"slot_token": params["metadata[slot_token]"]} if "metadata[slot_token]" in params else {}
        self.refunds.append(refund | {"payment_intent": payment["id"], "amount": amount, "metadata": metadata})
        return Answer(200, dict(self.refunds[-1]))

    def _refunds_of(self, payment: str) -> list[dict[str, Any]]:
        return [r for r in reversed(self.refunds) if r["payment_intent"] == payment]

    def get(self, path: str, params: Params) -> Answer:
        if path == "/v1/refunds":
            refunds, limit = self._refunds_of(params["payment_intent"]), int(params.get("limit", 10))
            start = [None, *(r["id"] for r in refunds)].index(params.get("starting_after"))
            page = {"data": refunds[start : start + limit], "has_more": start + limit < len(refunds)}
            return Answer(200, {"object": "list", "url": path, **page})
        if path != f"{_CREATE}/search":
            return Answer(200, self._payment(path.rpartition("/")[2]))
        token = re.findall(r"^metadata\['slot_token'\]:'(\w+)'$", params["query"])[0]
        indexed = [p for p in self.payments if time.time() - p["created"] >= self.search_lag]
        hits = [p for p in indexed if p["metadata"]["slot_token"] == token]
        return Answer(200, {"object": "search_result", "data": hits})


class _Handler(BaseHTTPRequestHandler):
    server: LocalStripe

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        self._reply(self._stranger() or self.server.get(url.path, dict(parse_qsl(url.query))))

    def do_POST(self) -> None:
        params = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        create = self.path == _CREATE
        fault = self.server.faults.popleft() if create and self.server.faults else ""
        if fault == "unsent":
            return
        answer = self._stranger() or self.server.post(self.path, self.headers["Idempotency-Key"], params, fault)
        if create:
            self.server.answers.append(answer.status)
        if fault not in ("lost", "slow"):
            self._reply(answer)

    def _stranger(self) -> Answer | None:
        return None if self.headers["Authorization"] == f"Bearer {API_KEY}" else _error(401)

    def _reply(self, answer: Answer) -> None:
        self.send_response(answer.status)
        self.send_header("Content-Type", "application/json")
        if answer.replayed:
            self.send_header("Idempotent-Replayed", "true")
        self.end_headers()
        self.wfile.write(json.dumps(answer.body).encode())

    def log_message(self, *_: Any) -> None:
        pass
