"""A worker process of tour.py: agents and chore workers on the JSON API. It records each request before it leaves, and each answer."""

import base64
import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
import uuid
from multiprocessing.connection import Client

LOCAL, SHUNNED, LIVE, NUMBERS = threading.local(), {}, {}, itertools.count()
ADDRS, FILE, HUB = [], None, None
TRANSIENT = "no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled"
NOISE = (
    "summary",
    "remedy",
    "why",
    "request",
    "receipt",
    "amended",
    "claimedAtMs",
    "needsToken",
    "advice",
    "fence",
    "briefing",
    "briefed",
    "task",
)
PAYMENT, LODGING = dict(kind="payment"), dict(kind="lodging")


def note(**event):
    os.write(FILE, (json.dumps(event | dict(t=time.monotonic())) + "\n").encode())


def later(seconds, act, *args, **more):
    timer = threading.Timer(seconds, act, args, more)
    timer.daemon = True
    timer.start()


def hub(*question):
    if not hasattr(LOCAL, "hub"):
        LOCAL.hub = Client(HUB)
    LOCAL.hub.send(question)
    return LOCAL.hub.recv()


def b64(value):
    return base64.b64encode(json.dumps(value).encode()).decode()


def lean(value):
    if isinstance(value, dict):
        return {k: lean(v) for k, v in value.items() if k not in NOISE}
    return [lean(v) for v in value] if isinstance(value, list) else value


def fields(data):
    """A protobuf message's, as pairs."""
    stream = iter(data)

    def number(byte):
        return byte if byte < 128 else byte - 128 + (number(next(stream)) << 7)

    for byte in stream:
        tag = number(byte)
        value = bytes(itertools.islice(stream, {1: 8, 5: 4}[tag & 7])) if tag & 7 in (1, 5) else number(next(stream))
        yield tag >> 3, bytes(itertools.islice(stream, value)) if tag & 7 == 2 else value


def post(method, body, timeout):
    addr = random.choice([a for a in ADDRS if SHUNNED.get(a, 0) < time.monotonic()] or ADDRS)
    conn = vars(LOCAL).pop(addr, None) or http.client.HTTPConnection(addr, timeout=timeout)
    try:
        if conn.sock:
            conn.sock.settimeout(timeout)
        conn.request(
            "POST",
            "/intentledger.v1." + (method if "/" in method else "Ledger/" + method),
            json.dumps(body).encode(),
            {"Content-Type": "application/json"},
        )
        answer = json.loads((response := conn.getresponse()).read())
    except (OSError, http.client.HTTPException, ValueError) as error:
        conn.close()
        SHUNNED[addr] = time.monotonic() + 1
        return dict(err="no_answer", msg=repr(error))
    vars(LOCAL)[addr] = conn
    if response.status == 200:
        return answer
    code, message, details = answer["code"], answer.get("message", ""), answer.get("details", ())
    answer = dict(err=message.split(":")[0] if code == "failed_precondition" else code, msg=message)
    for number, value in fields(
        b"".join(base64.b64decode(d["value"] + "==") for d in details if d["type"].endswith(".Refusal"))
    ):
        if number == 2 and (claim := dict(fields(value))).get(7) == 3:
            answer.setdefault("found", []).append(claim[1].decode())
        if number in (9, 10):
            answer["pass" if number == 9 else "view"] = True
    return answer


def once(method, about, body, copy=False):
    note(k="inv", id=(number := f"{os.getpid()}-{next(NUMBERS)}"), m=method, task=about, q=lean(body), copy=copy)
    answer = post(method, body, 3 + body.get("waitMs", 0) / 1000)
    note(k="ret", id=number, task=about, a=lean(answer))
    return answer


def ask(method, about, **body):
    """Repeats a request until its answer is definite. A late copy may follow."""
    if random.random() < 0.04:
        later(random.expovariate(1), once, method, about, body, True)
    while (answer := once(method, about, body)).get("err") in TRANSIENT:
        time.sleep(0.25)
    return answer


def quietly(method, **body):
    while (answer := post(method, body, 5 + body.get("waitMs", 0) / 1000)).get("err") in TRANSIENT:
        time.sleep(0.25)
    return answer


class Stop(Exception):
    pass


class Attempt:
    def __init__(self, job, begun):
        self.job, self.plan, self.task, self.me = job, job["plan"], job["task"], begun["attempt"]
        self.seq, self.seen, self.got, self.turn = itertools.count(1), "", [], None

    def ask(self, method, **body):
        if (x := random.random()) < self.plan["crashes"]:
            raise Stop("died")
        if x < self.plan["crashes"] * 1.5:  # A stall past the lease.
            LIVE.pop(id(self), None)
            time.sleep(random.uniform(2.5, 5))
        return ask(method, self.task, attempt=self.me, **body)

    def standing(self, intent):
        return [
            e["claim"]["token"] for e in quietly("GetStanding", task=self.task, overlapping=intent).get("effects", ())
        ]

    def adopt(self, token, how="ADOPT", **more):
        for _ in range(8):
            answer = self.ask(
                "Resolve", token=token, resolution="RESOLUTION_" + how, seq=next(self.seq), waitMs=1500, **more
            )
            if answer.get("err") != "UNRESOLVED":
                break
        return answer

    def insist(self, make):
        """Asks again while the refusal may pass."""
        for _ in range(6):
            answer = self.ask("Claim", **make(), seq=next(self.seq), raisesSeq=True, waitMs=1000, seen=self.seen)
            if "err" not in answer:
                return answer
            if answer["err"] == "UNRESOLVED":
                for token in answer.get("found", ()):
                    self.adopt(token, provisional=True)
            elif (
                answer["err"] == "STALE"
                and answer.get("view")
                and "approval" not in self.job
                and not self.turn
                and not answer.get("pass")
            ):
                raise Stop("STALE")
            elif not answer.get("pass"):
                break
            time.sleep(0.05)
        raise Stop(answer["err"])

    def call(self, ask, name=None):
        ask, claim_id = dict(ask), uuid.uuid4().hex[:12]
        priced = ask.pop("priced", False)
        if "group" in ask:
            return self.group(ask["group"])
        if "cancel" in ask:
            for token in self.standing(ask["cancel"]):
                if "err" in (told := self.adopt(token, "CANCEL")):
                    raise Stop(told["err"])
            return
        if ask.pop("of", False):
            if not (sales := self.standing(LODGING)):
                raise Stop("nothing")
            ask["terms"] = dict(ask["terms"], of=sales[0])
        if name:
            ask["turn"] = dict(turn=self.turn, call=name)

        def make():
            if not priced:
                return dict(ask, claimId=claim_id)
            needs = self.insist(lambda: dict(ask, claimId=claim_id, dry=dict(needsOnly=True))).get("needs", ())
            on = [dict(token=need["token"], amount=int(need.get("amount", 0))) for need in needs]
            return dict(ask, claimId=claim_id, amount=sum(need["amount"] for need in on), pricedOn=on)

        self.perform(ask, self.insist(make))

    def group(self, members):
        members = [
            dict(m, attempt=self.me, claimId=uuid.uuid4().hex[:12], seq=next(self.seq), raisesSeq=True) for m in members
        ]
        if "err" in (answer := ask("ClaimAll", self.task, claims=members, waitMs=1500)):
            raise Stop(answer["err"])
        for member, answered in zip(members, answer["claims"], strict=False):
            self.perform(member, answered)

    def perform(self, ask, answer):
        claim = answer["claim"]
        token = claim["token"]
        if answer.get("granted"):
            if answer.get("unread") and "err" in (mark := self.ask("Mark", token=token, read=True)):
                raise Stop(mark["err"])
            if random.random() < self.plan["crashes"] / 2:
                LIVE.pop(id(self), None)
                time.sleep(random.uniform(2.5, 6))
            how, pending, amount = hub("call", claim)
            if how == "ok":
                told = self.ask("Commit", token=token, receipt=b64(dict(id=token)), pending=pending, amount=amount)
            else:
                told = self.ask("Fail", token=token, declined=how == "declined")
            if told.get("err") == "UNRESOLVED" or told.get("claim", {}).get("state") in (
                "CLAIM_STATE_IN_DOUBT",
                "CLAIM_STATE_FOUND",
            ):
                told = self.adopt(token)
            released = ask.get("terms", {}).get("purpose") == "PURPOSE_RELEASE" and how == "ok" and "claim" in told
            if (
                told.get("claim", {}).get("state") not in ("CLAIM_STATE_COMMITTED", "CLAIM_STATE_AMENDED")
                and not released
            ):
                raise Stop(told.get("err", "declined"))
        self.got.append(token)

    def run_turn(self, calls):
        asked = [
            dict(id=str(n), claim={k: v for k, v in c.items() if k != "priced"}, unpriced=c.get("priced", False))
            for n, c in enumerate(calls)
        ]
        opened = self.ask("OpenTurn", requestId=uuid.uuid4().hex[:12], calls=asked, waitMs=1500)
        if not opened.get("passes"):
            raise Stop(opened.get("err", "turn"))
        self.turn, stops = opened["turn"], []

        def one(n):
            try:
                self.call(calls[n], str(n))
            except Stop as stop:
                stops.append(stop)

        threads = [threading.Thread(target=one, args=(n,), daemon=True) for n in range(len(calls))]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        self.turn = None
        if stops:
            raise next((stop for stop in stops if stop.args == ("died",)), stops[0])

    def run(self, inherited):
        for claim in inherited:
            if claim["state"] in ("CLAIM_STATE_IN_DOUBT", "CLAIM_STATE_FOUND"):
                self.adopt(claim["token"], provisional=True)
        calls = self.job["calls"]
        if self.job.get("asks") and "approval" not in self.job:
            asked = [
                dict(claim={k: v for k, v in c.items() if k != "priced"}, unpriced=c.get("priced", False))
                for c in calls[:1]
            ]
            paused = self.ask("PauseTurn", key="job", calls=asked)
            raise Stop(paused.get("err", "paused"), paused.get("turn"))
        if self.job["turn"]:
            self.run_turn(calls)
        else:
            for call in calls:
                self.call(call)
        for _ in range(4):
            if (answer := self.ask("Finish", result=b64(self.got), requires=self.job["requires"])).get(
                "err"
            ) != "UNRESOLVED":
                break
            for token in answer.get("found", ()):
                self.adopt(token, provisional=True)
            time.sleep(0.5)
        raise Stop(answer.get("err", "done"))


def agent():
    while True:
        if not (job := hub("job")):
            continue
        more = dict(approval=job["approval"]) if "approval" in job else {}
        begun = ask(
            "Begin",
            job["task"],
            task=job["task"],
            step=job["step"],
            attemptId=uuid.uuid4().hex[:12],
            leaseMs=2500,
            takeover=random.random() < 0.4,
            waitMs=500,
            requires=job["requires"],
            **more,
        )
        end = (begun.get("err", "done"),)
        if "attempt" in begun:
            attempt = Attempt(job, begun)
            LIVE[id(attempt)] = attempt.me
            try:
                attempt.run(begun.get("inherited", ()))
            except Stop as stop:
                end = stop.args
            LIVE.pop(id(attempt), None)
            if end[0] not in ("done", "died"):
                ask("Release", job["task"], attempt=attempt.me)
        hub("ended", job["task"], job["step"], job["try"], *end)


def renew():
    while True:
        time.sleep(0.6)
        if LIVE:
            later(0, post, "Renew", dict(attempts=list(LIVE.values())), 2)


def serve(provider):
    while True:
        for chore in quietly("PollChores", provider=provider, waitMs=3000, heedsSearchOnly=True).get("chores", ()):
            claim = chore["claim"]
            finding = hub("cancel" if chore["kind"] == "CHORE_KIND_CANCEL" else "check", claim)
            finding |= dict(task=claim["task"], token=claim["token"], choreId=chore["id"])
            if random.random() < 0.03:  # The finding is late, or never comes.
                later(random.uniform(1, 8), ask, "Settle", claim["task"], findings=[finding])
            else:
                ask("Settle", claim["task"], findings=[finding])


if __name__ == "__main__":
    ADDRS[:], HUB = sys.argv[1].split(","), ("127.0.0.1", int(sys.argv[2]))
    FILE = os.open(sys.argv[3], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for target, *args in [(agent,)] * int(sys.argv[4]) + [(serve, name) for name in ("fence", "idem", "look")]:
        threading.Thread(target=target, args=args, daemon=True).start()
    renew()
