"""A worker process that takes a trip through a story, and can stop itself at any point of it.

A point is just before or just after a request to the ledger or to a provider. The worker remembers nothing:
each starts its story from the top, and the second one of a trip prefers other hotels than the first.
"""

import http.client
import json
import signal
import threading
import time
from collections import Counter
from contextlib import contextmanager, nullcontext, suppress

import intentledger as il
from intentledger._core.cluster import Cluster
from intentledger._gen.intentledger.v1 import ledger_pb as pb

FLIGHT, LODGING, PAYMENT = il.Intent("flight"), il.Intent("lodging"), il.Intent("payment")
FARE = 200


class Providers:
    """The clients of trip_books.py."""

    def __init__(self, task, port, point=lambda _: nullcontext()):
        self._port, self._point = port, point
        common = {"cancel": self._cancel, "chore_timeout": 0.5}
        search, bar = (lambda c: self._find(c, bar=False)), (lambda c: self._find(c, bar=True))
        repeat = il.checks.idempotent(self._repeat, key_life=86400, search=search)
        self.by_kind = {
            "flight": il.Provider(f"airline-{task}", check=il.checks.lookup(search), late_call_bound=0.5, **common),
            "lodging": il.Provider(f"hotels-{task}", check=il.checks.fencing(bar), **common),
            "payment": il.Provider(f"bank-{task}", check=repeat, **common),
        }

    def ask(self, op, **arguments):
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=60)
        try:
            connection.request("POST", f"/{op}", json.dumps(arguments).encode())
            return json.load(connection.getresponse())
        finally:
            connection.close()

    def send(self, token, request, amended):
        cents = request["total"] - (amended[-1].amount if amended else 0)
        fields = {name: request[name] for name in ("kind", "name", "late")}
        entry = self.ask("call", token=token, cents=cents, changes=amended[0].token if amended else None, **fields)
        if entry["state"] in ("barred", "ended"):
            raise il.Declined(entry["state"])
        return self._receipt(entry)

    def _repeat(self, claim):
        return self.send(claim.token, claim.request, claim.amended)

    def _find(self, claim, bar):
        entry = self.ask("find", token=claim.token, bar=bar)
        if entry and entry["state"] == "stands":
            return il.Finding("confirmed", entry["name"])
        return entry and (il.Finding("ended") if entry["state"] == "ended" else self._receipt(entry))

    @staticmethod
    def _receipt(entry):
        return il.Pending(entry["name"]) if entry["state"] == "pending" else entry["name"]

    def _cancel(self, claim):
        with self._point(f"cancel {claim.intent.kind}"):
            return il.Finding(self.ask("cancel", tokens=[*(part.token for part in claim.amended), claim.token]))


class Trip:
    def __init__(self, ledger, task, port, second, on_point):
        self.ledger, self.task, self.second, self._on_point = ledger, task, second, on_point
        self.providers = Providers(task, port, self.point)
        self.step = self.kind = ""

    @contextmanager
    def point(self, name):
        self._on_point(f"before {name}")
        try:
            yield
        finally:
            self._on_point(f"after {name}")

    def watch_the_ledger(self):
        do, undone = Cluster.do, Counter()

        def name_of(request):
            verb = type(request).__name__.removesuffix("Request")
            if verb in ("Begin", "Finish"):
                return f"{self.step}: {verb}"
            if verb in ("Claim", "Commit", "Resolve"):
                return f"{self.step}: {verb} {self.kind}" + (
                    " that follows" if getattr(request, "follows", None) else ""
                )
            if verb == "Settle" and request.findings[0].outcome in (pb.Outcome.CANCELLED, pb.Outcome.KEPT):
                undone.update([verb])
                return f"the finding of cancellation {undone[verb]}"
            return None

        async def watched(cluster, request, response, **options):
            name = name_of(request)
            with self.point(name) if name else nullcontext():
                return await do(cluster, request, response, **options)

        Cluster.do = watched

    def deliver_webhooks(self):
        while True:
            for webhook in self.providers.ask("undelivered")["webhooks"]:
                with self.point(f"webhook: {webhook['name']} {webhook['outcome']}"):
                    self.ledger.report(webhook["token"], webhook["outcome"], receipt=webhook["name"])
                self.providers.ask("acknowledge", token=webhook["token"])
            time.sleep(0.05)

    def await_webhooks(self):
        while any(self.providers.ask("undelivered").values()):
            time.sleep(0.05)

    def run(self, step, work, **options):
        """Retries as an orchestrator would. A step is Undone once a later one has changed what it made.

        It is Stale if a webhook has ended its effect before its finish. Nothing else in these stories may make it so.
        """
        self.step = step
        while True:
            try:
                self.ledger.run(self.task, step, work, lease=1, **options)
                return
            except il.Undone:
                return
            except il.Fenced:
                continue
            except il.Stale as refusal:
                assert refusal.claims and all(claim.ended for claim in refusal.claims), refusal

    def perform(self, intent, name, total, late=None, **options):
        def call(grant):
            token = grant.token
            with self.point(f"{self.step}: call {intent.kind}"):
                return self.providers.send(token, grant.request, grant.amended)

        self.kind, provider = intent.kind, self.providers.by_kind[intent.kind]
        request = {"kind": intent.kind, "name": name, "total": total, "late": late}
        terms = {"amount": total} if "amends" in options else {"amount": total, "purpose": "book", "currency": "usd"}
        il.Attempt.current().perform(intent, call, provider=provider, request=request, **terms | options)

    def stay(self, name, rate, nights=3, **options):
        self.perform(il.Intent("lodging", span=il.Span(0, nights)), name, rate * nights, **options)

    def pay(self, name="card", **options):
        bookings = [c for c in self.ledger.standing(self.task).effects if c.intent != PAYMENT]
        self.perform(PAYMENT, name, il.total(bookings), needs=bookings, **{"purpose": "charge"} | options)

    def pay_the_difference(self):
        """It leaves out this step's own change, so that a retry asks for the same."""
        paid = sum(e.paid for e in self.ledger.entries(self.task) if e.kind == "payment" and e.key != self.step)
        bookings = [c for c in self.ledger.standing(self.task).effects if c.intent != PAYMENT]
        self.pay(purpose="add", key=self.step, amount=il.total(bookings) - paid)

    def stands(self, intent):
        return next((c for c in self.ledger.standing(self.task).effects if c.intent.kind == intent.kind), None)


def changes(trip):
    def swap(_):
        trip.stay(*(("Quay", 170) if trip.second else ("Station", 150)), if_differs="swap")
        trip.pay(if_differs="replace")

    def extend(_):
        room = trip.stands(LODGING)
        trip.stay(room.request["name"], room.amount // room.intent.span.end, nights=4, amends=room)
        trip.pay_the_difference()

    def refund(attempt):
        if flight := trip.stands(FLIGHT):
            trip.kind = "flight"
            attempt.cancel(flight.token)
        trip.pay_the_difference()

    trip.run("flight", lambda _: trip.perform(FLIGHT, "TP 101", FARE))
    trip.run("hotel", lambda _: trip.stay(*(("Larch", 120) if trip.second else ("Harbour", 100)), if_differs="keep"))
    trip.run("pay", lambda _: trip.pay())
    trip.run("swap", swap)
    trip.run("extend", extend)
    trip.run("refund", refund)


def late_answers(trip):
    def debit_that_bounces(_):
        with suppress(il.NotPerformed):
            trip.pay("debit", late="ended")

    def swap_that_fails(_):
        with suppress(il.NotPerformed):
            trip.stay("Palace", 900, late="ended", if_differs="swap")

    def swap(_):
        trip.stay("Station", 150, late="confirmed", if_differs="swap")
        trip.pay("transfer", late="confirmed", if_differs="replace")

    trip.run("hotel", lambda _: trip.stay("Harbour", 100))
    trip.run("debit", debit_that_bounces, allow_undone=True)
    trip.await_webhooks()
    trip.run("card", lambda _: trip.pay())
    trip.run("full hotel", swap_that_fails, allow_undone=True)
    trip.run("swap", swap)
    trip.await_webhooks()


def refused_refund(trip):
    def swap(_):
        try:
            trip.stay("Station", 150, if_differs="swap")
        except il.Kept as refusal:
            return f"both stand: {refusal.claims[0].receipt} and {refusal.standing[0].receipt}"

    trip.run("hotel", lambda _: trip.stay("Harbour, non-refundable", 100))
    trip.run("swap", swap)


def work(story, task, port, second, stop_at, stop_signal, points):
    """Sends each point on the pipe as it is first reached, and at `stop_at` sends itself the signal."""
    seen, lock = set(), threading.Lock()

    def on_point(name):
        with lock:
            if name not in seen:
                seen.add(name)
                points.send(name)
                if name == stop_at:
                    # Sent to the process, it may reach this thread only after that has gone past the point.
                    signal.pthread_kill(threading.get_ident(), stop_signal)

    with il.Ledger() as ledger:
        trip = Trip(ledger, task, port, second, on_point)
        trip.watch_the_ledger()
        for provider in trip.providers.by_kind.values():
            ledger.serve(provider)
        threading.Thread(target=trip.deliver_webhooks, daemon=True).start()
        story(trip)
