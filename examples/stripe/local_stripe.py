"""A local server for testing Stripe providers. It follows Stripe's documentation, and was never compared with Stripe.

- A key replays the first result once execution has started, a decline, a 400 or a 500 included, until it
  expires. A replay has the header Idempotent-Replayed, and shows its object as it first was.
- Other arguments under a key are a 400, and a concurrent duplicate a 409. Those two are not stored.
- A 429, a 401 and a validation error come before the key is looked at, and are not stored either.
- `confirm` needs `allowed_payment_method_types` or a return URL. `payment_method_types` is a 400.
- A payment may be `processing`, and end either way. Search lags. Lists come in pages, newest first.
- A declined payment stays, and its customer can confirm it until it is cancelled. A card with no customer pays once.
- A hold is captured once, and gives up the rest. It can be cancelled until then, and can lapse.
- A refund with no amount is for what is left, and pending refunds count as gone. Any refund can fail later.
- Webhooks are signed, and come late, twice and out of order.

`python local_stripe.py --port 0` prints its URL, and serves until it is ended. A test in another process steers it with
JSON: GET /_test/books, and POST /_test/settings, /_test/lapse/ID, /_test/refund_status/ID, /_test/update/ID,
/_test/confirm/ID and /_test/lose_dispute/ID.
"""

import argparse
import copy
import hashlib
import hmac
import json
import random
import re
import threading
import time
from collections import deque
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, urlsplit
from urllib.request import ProxyHandler, Request, build_opener

API_KEY, WEBHOOK_SECRET = "sk_test_local", "whsec_local"
_CREATE = "/v1/payment_intents"
Params = dict[str, str]
Thing = dict[str, Any]


class Answer(NamedTuple):
    status: int
    body: Thing
    replayed: bool = False


def _error(status: int, code: str = "", kind: str = "invalid_request_error", **more: object) -> Answer:
    return Answer(status, {"error": {"type": kind, "code": code, "message": code or kind, **more}})


def _invalid(params: Params) -> Answer | None:
    if {"amount", "currency"} - params.keys():
        return _error(400, "parameter_missing")
    if len(params["currency"]) != 3:
        return _error(400, param="currency")
    if any(len(value) > 500 for value in _metadata(params).values()):
        return _error(400)
    if int(params["amount"]) < 50:
        return _error(400, "amount_too_small")
    if "payment_method_types[0]" in params:
        return _error(400, "payment_method_types_no_longer_supported")
    if params.get("confirm") == "true" and not params.keys() & {"allowed_payment_method_types[0]", "return_url"}:
        return _error(400)
    return None


def _metadata(params: Params) -> dict[str, str]:
    return {key[len("metadata[") : -1]: value for key, value in params.items() if key.startswith("metadata[")}


def signed(event: Thing) -> tuple[str, str]:
    """The body of a webhook, and its Stripe-Signature header."""
    body, now = json.dumps(event), int(time.time())
    mac = hmac.new(WEBHOOK_SECRET.encode(), f"{now}.{body}".encode(), hashlib.sha256)
    return body, f"t={now},v1={mac.hexdigest()}"


class Account:
    """The books. Payment methods: pm_card_chargeDeclined, pm_processing, pm_used (a stored 400), and any other pays."""

    def __init__(self) -> None:
        self.search_lag, self.refund_status, self.webhook_url = 0.0, "succeeded", ""
        self.payments: list[Thing] = []
        self.refunds: list[Thing] = []
        self.disputes: list[Thing] = []
        self.events: list[Thing] = []

    def _execute(self, path: str, params: Params, fault: str) -> Answer:
        if fault == "500":
            return _error(500, kind="api_error")
        match path.split("/")[2:]:
            case ["payment_intents"]:
                answer = self._pay(params)
            case ["payment_intents", name, "capture"] if payment := self._find(name):
                answer = self._capture(payment, params)
            case ["payment_intents", name, "cancel"] if self._find(name):
                answer = self.cancel(name, params.get("cancellation_reason"))
            case ["payment_intents", name] if payment := self._find(name):
                payment["metadata"] |= _metadata(params)
                answer = Answer(200, copy.deepcopy(payment))
            case ["refunds"] if self._find(params.get("payment_intent", "")):
                answer = self.refund(params)
            case _:
                answer = _error(404, "resource_missing")
        return _error(500, kind="api_error") if fault == "500-acted" else answer

    def _find(self, name: str) -> Thing:
        return next((thing for thing in self.payments + self.refunds + self.disputes if thing["id"] == name), {})

    def _pay(self, params: Params) -> Answer:
        method, amount = params["payment_method"], int(params["amount"])
        is_reusable = "customer" in params or method.startswith("pm_card_")  # Such a test card is new at each use.
        if method == "pm_used" or (not is_reusable and any(p["payment_method"] == method for p in self.payments)):
            return _error(400, "payment_method_unexpected_state")
        holds = params.get("capture_method") == "manual"
        payment = {
            "object": "payment_intent",
            "id": f"pi_{len(self.payments) + 1}",
            "client_secret": f"pi_{len(self.payments) + 1}_secret",
            "status": "processing" if method == "pm_processing" else "requires_capture" if holds else "succeeded",
            "capture_method": "manual" if holds else "automatic",
            "cancellation_reason": None,
            "payment_method": method,
            "application_fee_amount": int(params.get("application_fee_amount", 0)),
            "amount": amount,
            "amount_capturable": amount if holds else 0,
            "amount_received": 0 if holds or method == "pm_processing" else amount,
            "currency": params.get("currency"),
            "metadata": _metadata(params),
            "created": time.time(),
        }
        self.payments.append(payment)
        if method == "pm_card_chargeDeclined":
            payment.update(status="requires_payment_method", amount_capturable=0, amount_received=0)
            return _error(402, "card_declined", "card_error", payment_intent=copy.deepcopy(payment))
        return self._emit("payment_intent." + ("amount_capturable_updated" if holds else payment["status"]), payment)

    def confirm(self, name: str) -> Answer:
        """What the customer of a declined charge can do."""
        if (payment := self._find(name))["status"] != "requires_payment_method":
            return _error(400, "payment_intent_unexpected_state")
        payment.update(status="succeeded", amount_received=payment["amount"])
        return self._emit("payment_intent.succeeded", payment)

    def lose_dispute(self, name: str) -> Answer:
        (payment := self._find(name))["disputed"] = True
        dispute = {"object": "dispute", "id": f"du_{len(self.disputes) + 1}", "status": "lost", "payment_intent": name}
        self.disputes.append(dispute | {"amount": payment["amount_received"], "currency": payment["currency"]})
        return self._emit("charge.dispute.closed", self.disputes[-1])

    def _capture(self, payment: Thing, params: Params) -> Answer:
        amount = int(params.get("amount_to_capture", payment["amount_capturable"]))
        if payment["status"] != "requires_capture":
            return _error(400, "payment_intent_unexpected_state")
        if not 0 < amount <= payment["amount_capturable"]:
            return _error(400, "amount_too_large" if amount > 0 else "amount_too_small")
        payment.update(status="succeeded", amount_received=amount, amount_capturable=0)
        payment["metadata"] |= _metadata(params)
        return self._emit("payment_intent.succeeded", payment)

    def cancel(self, name: str, reason: str | None) -> Answer:
        """The reason of a hold that lapses is "automatic"."""
        payment = self._find(name)
        if payment["status"] not in ("requires_payment_method", "requires_capture"):
            return _error(400, "payment_intent_unexpected_state")
        payment.update(status="canceled", amount_capturable=0, cancellation_reason=reason)
        return self._emit("payment_intent.canceled", payment)

    def refund(self, params: Params) -> Answer:
        payment = self._find(params["payment_intent"])
        if payment.get("disputed"):
            return _error(400, "charge_disputed")
        if payment["status"] != "succeeded":
            return _error(400, "payment_intent_unexpected_state")
        gone = sum(r["amount"] for r in self._refunds_of(payment["id"]) if r["status"] in ("succeeded", "pending"))
        if not (left := payment["amount_received"] - gone):
            return _error(400, "charge_already_refunded")
        if (amount := int(params.get("amount", left))) > left:
            return _error(400, "amount_too_large")
        refund = {"object": "refund", "id": f"re_{len(self.refunds) + 1}", "status": self.refund_status}
        refund["currency"] = payment["currency"]
        self.refunds.append(refund | {"payment_intent": payment["id"], "amount": amount, "metadata": _metadata(params)})
        return self._emit("refund.created", self.refunds[-1])

    def end_refund(self, name: str, status: str) -> Answer:
        (refund := self._find(name))["status"] = status
        return self._emit("refund.failed" if status == "failed" else "refund.updated", refund)

    def _refunds_of(self, payment: str) -> list[Thing]:
        return [r for r in reversed(self.refunds) if r["payment_intent"] == payment]

    def get(self, path: str, params: Params) -> Answer:
        if path == "/v1/refunds":
            refunds, limit = self._refunds_of(params["payment_intent"]), int(params.get("limit", 10))
            start = [None, *(r["id"] for r in refunds)].index(params.get("starting_after"))
            page = {"data": refunds[start : start + limit], "has_more": start + limit < len(refunds)}
            return Answer(200, {"object": "list", "url": path, **page})
        if path != f"{_CREATE}/search":
            thing = self._find(path.rpartition("/")[2])
            return Answer(200, thing) if thing else _error(404, "resource_missing")
        field, value = re.findall(r"^metadata\[['\"](\w+)['\"]\]:['\"](.*)['\"]$", params["query"])[0]
        indexed = [p for p in self.payments if time.time() - p["created"] >= self.search_lag]
        hits = [p for p in indexed if p["metadata"].get(field) == value]
        return Answer(200, {"object": "search_result", "url": path, "data": hits, "has_more": False})

    def _emit(self, kind: str, thing: Thing) -> Answer:
        thing = copy.deepcopy(thing)
        event = {"object": "event", "id": f"evt_{len(self.events) + 1}", "type": kind, "data": {"object": thing}}
        self.events.append(event)
        for _ in range(random.choice((1, 1, 2)) if self.webhook_url else 0):
            threading.Thread(target=self._deliver, args=[event], daemon=True).start()
        return Answer(200, thing)

    def _deliver(self, event: Thing) -> None:
        for pause in random.random() * 2, 1, 2, 4, 8, 16:
            time.sleep(pause)
            body, signature = signed(event)
            request = Request(self.webhook_url, body.encode(), {"Stripe-Signature": signature})
            with suppress(OSError), build_opener(ProxyHandler({})).open(request, timeout=30):
                return


class LocalStripe(Account, ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, key_life: float = 24 * 60 * 60, port: int = 0) -> None:
        Account.__init__(self)
        ThreadingHTTPServer.__init__(self, ("127.0.0.1", port), _Handler)
        self.url, self.key_life = f"http://127.0.0.1:{self.server_port}", key_life
        self.faults: deque[str] = deque()
        """One for each coming POST: "", "unsent", "lost", "400", "401", "429", "500", "500-acted" or "slow"."""
        self.random_faults: dict[str, float] = {}
        """The chance of each, once `faults` is empty."""
        self.delay = 0.0
        """The longest that a POST takes, before it acts and again after."""
        self.answers: list[int] = []
        """The statuses of the POSTs that arrived."""
        self._keys: dict[str, tuple[float, tuple[str, Params], Answer | None]] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def next_fault(self) -> str:
        with suppress(IndexError):
            return self.faults.popleft()
        return next((fault for fault, chance in self.random_faults.items() if random.random() < chance), "")

    def post(self, path: str, key: str | None, params: Params, fault: str) -> Answer:
        if fault in ("400", "401", "429"):
            return _error(int(fault), "rate_limit" if fault == "429" else "")
        if path == _CREATE and (refusal := _invalid(params)):
            return refusal
        asked, key = (path, params), key or str(random.random())
        with self._lock:
            since, first, answer = self._keys.get(key, (-self.key_life, asked, None))
            if time.monotonic() - since < self.key_life:
                if first != asked:
                    return _error(400, kind="idempotency_error")
                return answer._replace(replayed=True) if answer else _error(409, "idempotency_key_in_use")
            since = time.monotonic()
            self._keys[key] = since, asked, None
        time.sleep(1.5 if fault == "slow" else random.random() * self.delay)
        with self._lock:
            answer = self._execute(path, params, fault)
            self._keys[key] = since, asked, answer
        time.sleep(random.random() * self.delay)
        return answer

    def steer(self, path: str, given: Thing) -> Answer:
        """`settings` sets attributes, such as {"faults": ["lost"]}. `update` changes a payment, with no event."""
        with self._lock:
            match path.split("/")[2:]:
                case ["settings"]:
                    vars(self).update(given | {"faults": deque(given.get("faults", self.faults))})
                case ["lapse", name]:
                    return self.cancel(name, "automatic")
                case ["refund_status", name]:
                    return self.end_refund(name, given["status"])
                case ["confirm", name]:
                    return self.confirm(name)
                case ["lose_dispute", name]:
                    return self.lose_dispute(name)
                case ["update", name]:
                    self._find(name).update(given)
            books = {name: getattr(self, name) for name in ("payments", "refunds", "events", "answers")}
            return Answer(200, copy.deepcopy(books))


class _Handler(BaseHTTPRequestHandler):
    server: LocalStripe

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        if url.path == "/_test/books":
            return self._reply(self.server.steer(url.path, {}))
        self._reply(self._stranger() or self.server.get(url.path, dict(parse_qsl(url.query))))

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if self.path.startswith("/_test/"):
            return self._reply(self.server.steer(self.path, json.loads(body or "{}")))
        if (fault := self.server.next_fault()) == "unsent":
            return
        key = self.headers["Idempotency-Key"]
        answer = self._stranger() or self.server.post(self.path, key, dict(parse_qsl(body)), fault)
        self.server.answers.append(answer.status)
        if fault not in ("lost", "slow"):
            self._reply(answer)

    def _stranger(self) -> Answer | None:
        return None if self.headers["Authorization"] == f"Bearer {API_KEY}" else _error(401)

    def _reply(self, answer: Answer) -> None:
        with suppress(ConnectionError):  # The caller was killed.
            self.send_response(answer.status)
            self.send_header("Content-Type", "application/json")
            if answer.replayed:
                self.send_header("Idempotent-Replayed", "true")
            self.end_headers()
            self.wfile.write(json.dumps(answer.body).encode())

    def log_message(self, *_: Any) -> None:
        pass


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="A local server that follows Stripe's documentation.")
    parser.add_argument("--port", type=int, default=0)
    print(LocalStripe(port=parser.parse_args().port).url, flush=True)
    threading.Event().wait()
