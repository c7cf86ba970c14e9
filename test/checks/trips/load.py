"""Random trips. One thread plays all of a task's agents, its provider and its operator, so the task stands still
between requests. It is read after each one, and check.py can then tell which answer was due."""

import http.client
import json
import random
import re
import ssl
import time
import uuid

from plain import encoded, gist, intent, state

LIMIT = 1500
STEPS = ("s0", "s1", "s2", "s3")
BOOKINGS = ("lodging", "flight", "car")
WEIGHTS = dict(
    begin=10,
    book=16,
    pay=8,
    follow_up=8,
    group=2,
    call=30,
    resolve=9,
    chore=26,
    report=7,
    end=9,
    person=4,
    bring_in=1,
    repeat=7,
    bad=1,
    turn=20,
)


def shown(answer):
    return [c.get("claim", c) for c in answer.get("claims", [answer] * ("claim" in answer))]


def outline(answer):
    return [gist(answer), *([c["state"], c.get("amount"), c.get("looseEnds")] for c in shown(answer))]


class Client:
    def __init__(self, addrs, ca=None, key=""):
        self.addrs, self.connections, self.key, self.agent_key = addrs, {}, key, ""
        self.tls = ca and ssl.create_default_context(cafile=ca)

    def connect(self, addr):
        if self.tls:
            return http.client.HTTPSConnection(addr, timeout=20, context=self.tls)
        return http.client.HTTPConnection(addr, timeout=20)

    def ask(self, method, fields):
        """The definite answer, and how many copies were sent. Each goes to a random node."""
        path, until = f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}", time.time() + 120
        copies, answer, headers = 0, None, {"Content-Type": "application/json"}
        if self.key:
            by_agent = self.agent_key and "/" not in method and not method.startswith("Set")
            headers["Authorization"] = f"Bearer {self.agent_key if by_agent else self.key}"
        while time.time() < until:
            addr, copies = random.choice(self.addrs), copies + 1
            connection = self.connections.pop(addr, None) or self.connect(addr)
            try:
                connection.request("POST", path, json.dumps(fields).encode(), headers)
                answer = json.load(connection.getresponse())
                self.connections[addr], self.last = connection, addr
                if answer.get("code") not in ("unavailable", "resource_exhausted", "deadline_exceeded", "canceled"):
                    return answer, copies
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(0.05)
        raise TimeoutError(f"{method} had no definite answer for two minutes: {answer}")

    def widen(self, task, provider, seats):
        """Gives a task many effects that no rule about its others should notice."""
        attempt = self.ask("Begin", dict(task=task, step="seats", attempt_id="1", lease_ms=3_600_000))[0]["attempt"]
        for first in range(0, seats, 50):
            names = [f"guest-{n}" for n in range(first, first + 50)]
            group = [dict(attempt=attempt, claim_id=n, intent=intent("seat", n), provider=provider) for n in names]
            for granted in self.ask("ClaimAll", dict(claims=group))[0]["claims"]:
                self.ask("Commit", dict(attempt=attempt, token=granted["claim"]["token"], receipt=encoded("seat")))
        self.ask("Finish", dict(attempt=attempt))

    def lengthen(self, task):
        """Adds enough events for the task's settled claims and steps to be archived."""
        decisions = [dict(key=str(n), value="eA==") for n in range(1000)]
        for step in (uuid.uuid4().hex for _ in range(5)):
            began, _ = self.ask("Begin", dict(task=task, step=step, attempt_id="1", lease_ms=3_600_000))
            if "attempt" in began:
                self.ask("Finish", dict(attempt=began["attempt"], decisions=decisions))
        time.sleep(0.3)

    def read(self, task):
        def page(method, **fields):
            return self.ask(method, {"task": task, **fields})[0]

        got, pages = page("GetTask"), [page("ListEntries")]
        while "nextCursor" in pages[-1]:
            pages.append(page("ListEntries", cursor=pages[-1]["nextCursor"]))
        standing = [page("GetStanding")]
        while "nextSeq" in standing[-1]:
            standing.append(page("GetStanding", after_seq=standing[-1]["nextSeq"]))
        return dict(
            open=got.get("open", []),
            budget=got["budgets"][0],
            standing=[e["claim"] for one in standing for e in one.get("effects", ()) if e["claim"]["step"] != "seats"],
            entries=[entry for one in pages for entry in one.get("entries", ())],
        )


class Trip:
    def __init__(self, client, task, provider):
        self.client, self.task, self.provider, self.rand = client, task, provider, random.Random(provider + task)
        self.ops, self.attempts, self.live, self.calls, self.seq = [], [], {}, [], 0
        self.in_turn = False  # The provider then does all that it is asked, for no fee.
        self.made, self.barred, self.sales = {}, set(), {}  # The provider's books.

    def chance(self, share):
        return self.rand.random() < share

    def send(self, method, role="", **fields):
        answer, copies = self.client.ask(method, fields)
        answered, self.now = time.time(), self.client.read(self.task)
        self.ops.append(
            dict(
                method=method,
                role=role,
                request=fields,
                answer=answer,
                copies=copies,
                answered=answered,
                after=self.now,
                in_turn=self.in_turn,
            )
        )
        return answer

    def run(self, seats):
        self.client.ask("Review/SetAccount", dict(name=self.task, limit=LIMIT, currency="usd"))
        self.send("SetTask", task=self.task, budgets={"card": LIMIT}, gate=self.rand.choice(["GATE_TASK", "GATE_STEP"]))
        if seats:
            self.client.widen(self.task, self.provider, seats)
        self.begin()
        for name in self.rand.choices(list(WEIGHTS), WEIGHTS.values(), k=self.rand.randint(20, 160)):
            getattr(self, name)()
            if seats and random.random() < 0.1:
                self.client.lengthen(self.task)
        self.send("Review/CloseTask", task=self.task, cancel=self.chance(0.6) and not seats, note="over")
        self.drain("IN_DOUBT", "CANCELLING", "STRAY", "FOUND")
        books = {
            token: sale["paid"] if sale["state"] == "stands" else sale["fee"] for token, sale in self.sales.items()
        }
        kept = [token for token, sale in self.sales.items() if sale["kept"]]
        return dict(task=self.task, ops=self.ops, last=self.now, books=books, kept=kept, twin=list(self.twin()))

    def twin(self):
        """Sends the same requests for a task that has no seats, is never read, and meets other faults."""
        name, tokens = self.task + "-twin", {}
        self.client.ask("Review/SetAccount", dict(name=name, limit=LIMIT, currency="usd"))
        for op in self.ops:
            text = json.dumps(op["request"]).replace(f'"{self.task}"', f'"{name}"')
            text = re.sub("[A-Z2-7]{20}", lambda found: tokens.get(found[0], found[0]), text)
            text = text.replace('"looked", "version": "', '"looked at ')  # A version belongs to one task.
            answer, copies = self.client.ask(op["method"], json.loads(text))
            yield dict(told=outline(answer), message=answer.get("message", ""), copies=copies)
            if outline(answer) != outline(op["answer"]):
                return
            tokens |= {a["token"]: b["token"] for a, b in zip(shown(op["answer"]), shown(answer), strict=True)}

    def claims(self, *states):
        every = {c["token"]: c for c in self.now["standing"] + self.now["open"]}
        return [c for c in every.values() if state(c) in states]

    def attempt(self):
        if not self.live:
            self.begin()
        return self.rand.choice(list(self.live.values()) if self.live and self.chance(0.96) else self.attempts)

    def slot(self):
        first = self.rand.choice([1, 1, 2, 3])
        subject = self.rand.choice(["ann", "ann", "ann", "bob", "bob", " ANN", ""])
        return intent(self.rand.choice(BOOKINGS), subject, self.chance(0.8) and (first, first + 2))

    def begin(self):
        step, job = self.rand.choice(STEPS), "ours" if self.chance(0.95) else "theirs"
        answer = self.send(
            "Begin",
            task=self.task,
            step=step,
            attempt_id=uuid.uuid4().hex,
            lease_ms=3_600_000,
            takeover=self.chance(0.6),
            input=encoded(job),
            rank=self.rand.choice([0, 0, 0, 1, 2]),
        )
        if "attempt" in answer:
            self.live[step] = answer["attempt"]
            self.attempts.append(answer["attempt"])

    def terms(self, attempt, slot, amount, purpose, **more):
        self.seq += 1
        return dict(
            attempt=attempt,
            claim_id=uuid.uuid4().hex,
            intent=slot,
            provider=self.provider,
            budget="card",
            accounts=[self.task],
            amount=amount,
            seq=self.seq,
            request=encoded(self.rand.choice("ab")),
            terms=dict(purpose="PURPOSE_" + purpose, currency="usd", **more),
        )

    def claim(self, request):
        request["if_differs"] = "IF_DIFFERS_" + self.rand.choice(["REFUSE", "KEEP", "REPLACE", "SWAP"])
        if self.chance(0.2):
            request["start_unread"] = "START_UNREAD_ALWAYS"
        if self.chance(0.4):
            self.send("Claim", "dry", **request, dry={})
        was_cancelling, answer = self.claims("CANCELLING"), self.send("Claim", **request)
        if self.claims("CANCELLING") and not was_cancelling and self.chance(0.7):
            self.chore()
            answer = self.send("Claim", **request)
        if answer.get("granted"):
            self.calls.append((request["attempt"], answer))
            if self.chance(0.6):
                self.call()

    def needs(self, share):
        standing = [c for c in self.claims("COMMITTED", "CLAIMED") if c["intent"]["kind"] != "payment"]
        if not self.chance(share):
            return {}
        if not standing or self.chance(0.1):
            return dict(needs=[{"intent": self.slot()}])
        base = self.rand.choice(standing)
        need = {"token": base["token"]} if self.chance(0.3) else {"intent": intent(base["intent"]["kind"])}
        return dict(needs=[need], cancel_on_loss=self.chance(0.3))

    def book(self):
        self.claim(self.booking(self.attempt()))

    def pay(self):
        self.claim(self.payment(self.attempt()))

    def follow_up(self):
        if request := self.part(self.attempt()):
            self.claim(request)

    def turn(self):
        attempt, standing = self.attempt(), self.claims("COMMITTED")
        asks = [
            self.rand.choice([self.booking, self.payment, self.part])(attempt)
            for _ in range(self.rand.choice([1, 2, 2, 3]))
        ]
        calls = [
            {"claim": ask | {"if_differs": "IF_DIFFERS_" + self.rand.choice(["REPLACE", "SWAP"])}}
            for ask in asks
            if ask
        ]
        if standing and (len(calls) < 2 or self.chance(0.2)):
            calls.insert(self.rand.randint(0, len(calls)), {"cancel": self.rand.choice(standing)["token"]})
        if len(calls) < 2 or self.claims("IN_DOUBT", "CANCELLING", "STRAY"):
            return
        answer = self.send("CheckTurn", "dry", attempt=attempt, calls=calls)
        if answer.get("passes"):
            self.in_turn = True
            all(
                self.carry_out(attempt, call)
                for _, call in sorted(
                    zip(answer["verdicts"], calls, strict=True), key=lambda pair: pair[0].get("wave", 0)
                )
            )
            self.in_turn = False

    def carry_out(self, attempt, call):
        self.seq += 1
        for _ in range(2):
            if "claim" in call:
                answer = self.send("Claim", **call["claim"] | {"seq": self.seq})
            else:
                answer = self.send(
                    "Resolve", attempt=attempt, token=call["cancel"], resolution="RESOLUTION_CANCEL", seq=self.seq
                )
            if answer.get("granted"):
                token = answer["claim"]["token"]
                self.act(token, answer["claim"]["part"])
                self.send("Commit", attempt=attempt, token=token, receipt=encoded(token))
            self.drain("CANCELLING")
            if gist(answer) != "UNRESOLVED":
                break
        return "code" not in answer

    def drain(self, *states):
        until = time.time() + 90
        while self.claims(*states) and time.time() < until:
            self.chore()
            self.now = self.client.read(self.task)

    def booking(self, attempt):
        standing = [c["intent"] for c in self.claims("COMMITTED") if c["intent"]["kind"] != "payment"]
        slot = self.rand.choice(standing) if standing and self.chance(0.4) else self.slot()
        return self.terms(attempt, slot, self.rand.choice([100, 300]), "BOOK") | self.needs(0.2)

    def payment(self, attempt):
        slot, purpose = (
            intent("payment", self.rand.choice(["p1", "p2"])),
            self.rand.choice(["CHARGE", "CHARGE", "HOLD"]),
        )
        return self.terms(attempt, slot, self.rand.choice([300, 500]), purpose) | self.needs(0.7)

    def part(self, attempt):
        if sales := self.claims("COMMITTED"):
            sale = self.rand.choice(sales)
            purpose = self.rand.choice(
                ["CAPTURE", "CAPTURE", "RELEASE", "REFUND"] if "held" in sale["part"] else ["REFUND", "ADD"]
            )
            amount = 0 if purpose == "RELEASE" else self.rand.choice([20, 20, 80, 400])
            return self.terms(attempt, sale["intent"], amount, purpose, key=self.rand.choice("jkl"))

    def group(self):
        attempt = self.attempt()
        claims = [
            self.terms(attempt, intent("lodging", who, (1, 3)), 300, "BOOK") | {"if_differs": "IF_DIFFERS_KEEP"}
            for who in ("ann", "bob")
        ]
        self.calls += [(attempt, a) for a in self.send("ClaimAll", claims=claims).get("claims", ()) if a.get("granted")]

    def act(self, token, part):
        """The provider's side of a call. It returns whether it acted."""
        purpose, amount = part["purpose"].removeprefix("PURPOSE_"), int(part.get("amount", 0))
        if token in self.barred:
            return False
        sale = self.sales.setdefault(part["sale"], dict(paid=0, fee=0, state="stands", kept=False, parts=0, failed=0))
        if sale["state"] != "stands":
            return False
        self.made[token] = part
        sale["paid"] += {"HOLD": 0, "RELEASE": 0, "REFUND": -amount}.get(purpose, amount)
        sale["parts"] += 1
        return True

    def call(self):
        if not self.calls:
            return
        attempt, grant = self.calls.pop()
        named = dict(attempt=attempt, token=grant["claim"]["token"])
        may_send = not grant.get("unread") or (self.chance(0.8) and gist(self.send("Mark", **named, read=True)) == "ok")
        acted = may_send and self.chance(0.85) and self.act(named["token"], grant["claim"]["part"])
        if acted and self.chance(0.75):
            self.send("Commit", **named, receipt=encoded(named["token"]))
        else:
            self.send("Fail", **named, declined=not acted and self.chance(0.5))

    def resolve(self):
        attempt = self.attempt()
        if claims := self.claims("FOUND") or self.claims("DUPLICATE") * 3 + self.claims(
            "COMMITTED", "COMPENSATED", "IN_DOUBT"
        ):
            self.seq += 1
            how = "RESOLUTION_" + self.rand.choice(["ADOPT", "CANCEL"])
            self.send("Resolve", attempt=attempt, token=self.rand.choice(claims)["token"], resolution=how, seq=self.seq)

    def finding(self, chore):
        token, part = chore["claim"]["token"], chore["claim"]["part"]
        if chore["kind"] == "CHORE_KIND_CHECK":
            if token in self.made:
                return dict(outcome="OUTCOME_EXISTS", receipt=encoded(token))
            self.barred.add(token)
            return dict(outcome="OUTCOME_BARRED")
        sale = self.sales[part["sale"]]
        if sale["state"] == "stands" and not sale["kept"]:
            if self.in_turn:
                sale["state"] = "cancelled"
            elif self.chance(0.15):
                sale["kept"] = True
            else:
                sale.update(state="cancelled", fee=min(self.rand.choice([0, 0, 10]), sale["paid"]))
        if sale["state"] == "stands":
            return dict(outcome="OUTCOME_KEPT")
        return dict(outcome="OUTCOME_CANCELLED", amount=sale["fee"], covers_amendments=True)

    def chore(self):
        if not (due := {c["token"]: c for c in self.claims("IN_DOUBT", "CANCELLING", "STRAY")}):
            return
        poll = dict(provider=self.provider, wait_ms=700, heeds_search_only=True)
        for chore in self.client.ask("PollChores", poll)[0].get("chores", ()):
            token = chore["claim"]["token"]
            if token in due and state(due[token]) == state(chore["claim"]):
                self.send(
                    "Settle", findings=[dict(task=self.task, token=token, chore_id=chore["id"], **self.finding(chore))]
                )

    def report(self):
        if not self.made:
            return
        token = self.rand.choice(list(self.made))
        part = self.made[token]
        sale, entered = self.sales[part["sale"]], any(entry["token"] == token for entry in self.now["entries"])
        unsettled = any(c["part"]["sale"] == part["sale"] for c in self.claims("CLAIMED", "IN_DOUBT", "FOUND"))
        if sale["state"] == "cancelled" and self.chance(0.6):
            sale.update(state="stands", fee=0)
            self.send("Report", task=self.task, token=part["sale"], outcome="REPORT_UNDO_FAILED")
        elif sale["state"] != "stands":
            return
        elif sale["parts"] == 1 and self.chance(0.5):
            sale["state"] = "ended"
            self.send("Report", task=self.task, token=token, outcome="REPORT_ENDED")
        elif part["purpose"] == "PURPOSE_REFUND" and entered and not unsettled:
            sale["paid"] += int(self.made.pop(token)["amount"])
            self.send("Report", task=self.task, token=token, outcome="REPORT_ENDED")
        else:
            self.send("Report", task=self.task, token=token, outcome="REPORT_CONFIRMED", receipt=encoded(token))

    def end(self):
        attempt, method = self.attempt(), self.rand.choice(["Finish", "Finish", "Release", "Review/FenceAttempt"])
        more = {"Finish": dict(requires=[self.slot()] * self.chance(0.3)), "Release": {}}.get(
            method, dict(note="hangs")
        )
        if gist(self.send(method, attempt=attempt, **more)) == "ok" and self.live.get(attempt["step"]) == attempt:
            del self.live[attempt["step"]]

    def person(self):
        if listed := [c for c in self.now["open"] if state(c) in ("COMMITTED", "COMPENSATED", "DUPLICATE", "FOUND")]:
            claim = self.rand.choice(listed)
            sale = self.sales[claim["part"]["sale"]]
            alone = (
                sum(
                    c["part"]["sale"] == claim["part"]["sale"]
                    for c in self.claims("CLAIMED", "IN_DOUBT", "FOUND", "COMMITTED")
                )
                < 2
            )
            cancels = state(claim) == "COMPENSATED" or sale["state"] != "stands" or (alone and self.chance(0.4))
            if cancels:
                sale["state"] = "ended"
            outcome = "OUTCOME_CANCELLED" if cancels else "OUTCOME_KEPT"
            self.send(
                "Settle",
                findings=[
                    dict(
                        task=self.task,
                        token=claim["token"],
                        manual=True,
                        note="looked",
                        version=claim["version"],
                        outcome=outcome,
                    )
                ],
            )

    def bring_in(self):
        answer = self.send(
            "Review/Import",
            task=self.task,
            step=self.rand.choice(["", *STEPS]),
            intent=self.slot(),
            provider=self.provider,
            request=encoded("a"),
            receipt=encoded(uuid.uuid4().hex),
            budget="card",
            accounts=[self.task],
            amount=300,
            terms=dict(purpose="PURPOSE_BOOK", currency="usd"),
        )
        if "claim" in answer:
            self.act(answer["claim"]["token"], answer["claim"]["part"])

    def repeat(self):
        """A late copy of any request that succeeded, but for a claim that got no grant."""
        op = self.rand.choice(self.ops[-self.rand.choice([1, 5, 50]) :])
        if not op["role"] and gist(op["answer"]) == ("granted" if op["method"].startswith("Claim") else "ok"):
            self.send(op["method"], "repeat", **op["request"])

    def bad(self):
        flaw = self.rand.choice(
            [dict(amount=-1), dict(claim_id="x" * 257), dict(intent=intent("car", "", (3, 3))), dict(no_such_field=1)]
        )
        self.send("Claim", "bad", **self.terms(self.attempt(), self.slot(), 100, "BOOK") | flaw)
