"""A stand-in for Stripe on loopback. It was written from these pages of docs.stripe.com, and has not met Stripe.

/api/idempotent_requests, /error-low-level   an answer is stored under its key, unless the parameters failed validation
/payments/save-and-reuse                     a declined payment stays, and its customer can still confirm it
/payments/payment-methods, /api/payment_intents/create   a card with no Customer pays once; a saved one needs `customer`
/payments/place-a-hold-on-a-payment-method   holds, captures and lapses
/refunds                                     refunds may be pending, may fail later, and cannot be made in a dispute
/currencies                                  the units of amounts
"""

import copy
import hashlib
import hmac
import json
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

SECRET = "whsec_mock"
PLACES = {
    "usd": 2,
    "eur": 2,
    "jpy": 0,
    "isk": 2,
    "ugx": 2,
    "mga": 0,
}  # As Stripe reads amounts. ISO 4217 has 0, 0 and 2 for the last three.


def error(status, code=None, kind="invalid_request_error", **more):
    return status, {"error": {"type": kind, "message": code or kind, **({"code": code} if code else {}), **more}}


def tags(form):
    return {name[9:-1]: value for name, value in form.items() if name.startswith("metadata[")}


class Bank(ThreadingHTTPServer):
    """Cards: pm_saved belongs to cus_1, and so does pm_3ds, which asks for 3-D Secure. pm_new belongs to nobody."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.port, self.lock = port, threading.RLock()
        self.payments, self.refunds, self.keys, self.unsent, self.used = {}, {}, {}, [], set()
        self.refunds_start_as, self.faults, self.posts = "succeeded", [], []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def books(self):
        """What is paid, and what is held."""
        back = sum(r["amount"] for r in self.refunds.values() if r["status"] != "failed")
        return sum(p["amount_received"] for p in self.payments.values()) - back, sum(
            p["amount_capturable"] for p in self.payments.values()
        )

    def emit(self, kind, thing):
        self.unsent.append(
            {"object": "event", "id": f"evt_{time.time_ns()}", "type": kind, "data": {"object": copy.deepcopy(thing)}}
        )
        return 200, copy.deepcopy(thing)

    def create(self, form):
        card = form["payment_method"]
        if card == "pm_new" and card in self.used:
            return error(400, message="this card has no Customer, and has been used")
        if card != "pm_new" and form.get("customer") != "cus_1":
            return error(400, "parameter_missing", message="this card's Customer must be given")
        self.used.add(card)
        name = f"pi_{len(self.payments) + 1}"
        self.payments[name] = payment = {
            "object": "payment_intent",
            "id": name,
            "status": "requires_payment_method",
            "amount": int(form["amount"]),
            "currency": form["currency"],
            "amount_received": 0,
            "amount_capturable": 0,
            "capture_method": form.get("capture_method", "automatic_async"),
            "cancellation_reason": None,
            "metadata": tags(form),
            "client_secret": name + "_secret",
        }
        if card == "pm_3ds":
            return error(402, "authentication_required", "card_error", payment_intent=copy.deepcopy(payment))
        return self.confirm(name)

    def confirm(self, name):
        payment = self.payments[name]
        if payment["status"] != "requires_payment_method":
            return error(400, "payment_intent_unexpected_state")
        if payment["capture_method"] == "manual":
            payment.update(status="requires_capture", amount_capturable=payment["amount"])
            return self.emit("payment_intent.amount_capturable_updated", payment)
        payment.update(status="succeeded", amount_received=payment["amount"])
        return self.emit("payment_intent.succeeded", payment)

    def capture(self, name, amount=None, metadata=()):
        payment = self.payments[name]
        if payment["status"] != "requires_capture":
            return error(400, "payment_intent_unexpected_state")
        if (amount := int(amount or payment["amount"])) > payment["amount_capturable"]:
            return error(400, "amount_too_large")
        payment.update(status="succeeded", amount_received=amount, amount_capturable=0)
        payment["metadata"].update(metadata)
        return self.emit("payment_intent.succeeded", payment)

    def cancel(self, name, reason):
        payment = self.payments[name]
        if payment["status"] in ("succeeded", "canceled"):
            return error(400, "payment_intent_unexpected_state")
        payment.update(status="canceled", amount_capturable=0, cancellation_reason=reason)
        return self.emit("payment_intent.canceled", payment)

    def refund(self, name, amount=None, metadata=()):
        payment = self.payments[name]
        if payment.get("disputed"):
            return error(400, "charge_disputed")
        left = payment["amount_received"] - sum(r["amount"] for r in self.refunds_of(name) if r["status"] != "failed")
        if payment["status"] != "succeeded" or not left:
            return error(400, "charge_already_refunded" if payment["status"] == "succeeded" else None)
        if (amount := int(amount or left)) > left:
            return error(400, "amount_too_large")
        id = f"re_{len(self.refunds) + 1}"
        self.refunds[id] = {
            "object": "refund",
            "id": id,
            "status": self.refunds_start_as,
            "payment_intent": name,
            "amount": amount,
            "currency": payment["currency"],
            "metadata": dict(metadata),
        }
        return self.emit("refund.created", self.refunds[id])

    def end_refund(self, name, status):
        self.refunds[name]["status"] = status
        self.emit("refund.updated", self.refunds[name])
        if status == "failed":
            self.emit("refund.failed", self.refunds[name])

    def refunds_of(self, name):
        return [r for r in reversed(self.refunds.values()) if r["payment_intent"] == name]

    def get(self, words, query):
        match words:
            case ["refunds"]:
                return 200, {
                    "object": "list",
                    "url": "/v1/refunds",
                    "has_more": False,
                    "data": self.refunds_of(query["payment_intent"]),
                }
            case ["payment_intents", "search"]:
                hits = [
                    p
                    for p in self.payments.values()
                    if any(f"'{value}'" in query["query"] for value in p["metadata"].values())
                ]
                return 200, {
                    "object": "search_result",
                    "url": "/v1/payment_intents/search",
                    "has_more": False,
                    "data": hits,
                }
            case [_, name] if name in self.payments | self.refunds:
                return 200, (self.payments | self.refunds)[name]
        return error(404, "resource_missing")

    def post(self, words, form, key):
        """The status, the body, and whether it is a replay."""
        if words == ["payment_intents"] and (
            form["currency"] not in PLACES or any(len(value) > 500 for value in tags(form).values())
        ):
            return *error(400, message="a parameter has a value that is not allowed"), False
        if key in self.keys:
            first, answer = self.keys[key]
            return (*answer, True) if first == (words, form) else (*error(400, kind="idempotency_error"), False)
        match words:
            case ["payment_intents"]:
                answer = self.create(form)
            case ["payment_intents", name, "capture"]:
                answer = self.capture(name, form.get("amount_to_capture"), tags(form))
            case ["payment_intents", name, "cancel"]:
                answer = self.cancel(name, form.get("cancellation_reason"))
            case ["refunds"]:
                answer = self.refund(form["payment_intent"], form.get("amount"), tags(form))
            case [_, name] if name in self.payments | self.refunds:
                (self.payments | self.refunds)[name]["metadata"].update(tags(form))
                answer = self.get(words, {})
            case _:
                answer = error(404, "resource_missing")
        if key:
            self.keys[key] = (words, form), answer
        return *answer, False


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url = urlsplit(self.path)
        with self.server.lock:
            self.answer(*self.server.get(url.path.split("/")[2:], dict(parse_qsl(url.query))))

    def do_POST(self):
        bank, form = self.server, dict(parse_qsl(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()))
        with bank.lock:
            fault = bank.faults.pop(0) if bank.faults else ""
            answer = (
                error(429, "rate_limit")
                if fault == "429"
                else bank.post(self.path.split("/")[2:], form, self.headers["Idempotency-Key"])
            )
            bank.posts.append((self.path, answer[0]))
            if fault != "lost":
                self.answer(*answer)

    def answer(self, status, body, replay=False):
        text = json.dumps(body).encode()
        with suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(text)))
            if replay:
                self.send_header("Idempotent-Replayed", "true")
            self.end_headers()
            self.wfile.write(text)

    def log_message(self, *_):
        pass


def sign(event):
    body, now = json.dumps(event), int(time.time())
    return body, f"t={now},v1={hmac.new(SECRET.encode(), f'{now}.{body}'.encode(), hashlib.sha256).hexdigest()}"
