"""One scripted task. Its record has each request, its answer, and the answers that the manual makes due."""

import base64
import random
import time
import uuid

import plain
from load import Client
from plain import encoded, gist, intent, state

ROOM, FLIGHT, PAY = intent("lodging", "ann", (1, 4)), intent("flight"), intent("payment")
FOR_ROOMS = [{"intent": intent("lodging")}]
TERMS = ("currency", "key", "of", "net", "releases_rest")


class Astray(Exception):
    """An answer was not the one due, so the rest of the script means nothing."""


def refusal(answer):
    """The fields of a Refusal, as lists by their numbers."""
    data, fields = iter(base64.b64decode(answer["details"][0]["value"] + "==")), {}

    def varint(byte):
        return byte if byte < 128 else byte - 128 + (varint(next(data)) << 7)

    for byte in data:
        tag, value = varint(byte), varint(next(data))
        fields.setdefault(tag >> 3, []).append(bytes(next(data) for _ in range(value)) if tag & 7 else value)
    return fields


def token(answer):
    return answer["claim"]["token"]


class Story:
    def __init__(self, client, task, provider, ops=None):
        self.client, self.task, self.provider, self.seq = client, task, provider, 0
        self.ops, self.promises = [] if ops is None else ops, ""
        self.wide = False

    def beside(self, name):
        other = Story(self.client, f"{self.task}/{name}", self.provider, self.ops)
        other.promises = self.promises
        return other

    def ask(self, method, **fields):
        if self.wide and random.random() < 0.2:
            self.client.lengthen(self.task)
        sent = time.time()
        answer, self.copies = self.client.ask(method, fields)
        op = dict(method=method, request=fields, answer=answer, copies=self.copies, sent=sent, due=[])
        self.ops.append(op)
        return answer

    def due(self, got, *right):
        """`got` is an answer, or something that was read from one."""
        told = gist(got) if isinstance(got, dict) and isinstance(right[0], str) else got
        self.ops[-1]["due"].append(dict(promises=self.promises, got=told, right=right))
        if told not in right:
            raise Astray(self.ops[-1])
        return got

    def must(self, method, **fields):
        return self.due(self.ask(method, **fields), "ok")

    def of_task(self, method, **fields):
        return self.must(method, task=self.task, **fields)

    def own_provider(self, **settings):
        self.provider = self.task
        return self.must("SetProvider", name=self.task, storm_control_off=True, chore_timeout_ms=500, **settings)

    def try_begin(self, step, **fields):
        usual = dict(attempt_id=uuid.uuid4().hex, lease_ms=3_600_000, takeover=True)
        return self.ask("Begin", task=self.task, step=step, **usual | fields)

    def begin(self, step, **fields):
        """Later requests are this attempt's, unless they name another."""
        self.began = self.due(self.try_begin(step, **fields), "ok")
        self.attempt = self.began["attempt"]
        return self.attempt

    def act(self, method, **fields):
        return self.ask(method, **dict(attempt=self.attempt) | fields)

    def finish(self, **fields):
        return self.due(self.act("Finish", **fields), "ok")

    def wish(self, slot, amount, purpose="BOOK", differs="REFUSE", **fields):
        terms = {"currency": "usd"} | {name: fields.pop(name) for name in TERMS if name in fields}
        self.seq += 1
        return {
            "claim_id": uuid.uuid4().hex,
            "intent": slot,
            "provider": self.provider,
            "amount": amount,
            "seq": self.seq,
            "if_differs": "IF_DIFFERS_" + differs,
            **({"terms": terms | {"purpose": "PURPOSE_" + purpose}} if purpose else {}),
            **fields,
        }

    def claim(self, *args, **fields):
        return self.act("Claim", **self.wish(*args, **fields))

    def grant(self, *args, **fields):
        """A replacement's cancellation is carried out on the way."""
        wish = self.wish(*args, **fields)
        answer = self.act("Claim", **wish)
        if gist(answer) == "UNRESOLVED" and wish["if_differs"].endswith("REPLACE"):
            self.work("CANCEL", "CANCELLED")
            answer = self.act("Claim", **wish)
        self.granted = int(self.due(answer, "granted")["claim"].get("part", {}).get("amount", 0))
        return token(answer)

    def commit(self, made, **fields):
        self.due(self.act("Commit", token=made, **dict(receipt=encoded(made)) | fields), "ok")
        return made

    def make(self, *args, **fields):
        return self.commit(self.grant(*args, **fields))

    def step(self, name, *args, **fields):
        self.begin(name)
        made = self.make(*args, **fields)
        self.finish()
        return made

    def resolve(self, made, how, **fields):
        self.seq += 1
        return self.act("Resolve", token=made, resolution="RESOLUTION_" + how, **dict(seq=self.seq) | fields)

    def cancel(self, made, **finding):
        self.due(self.resolve(made, "CANCEL"), "UNRESOLVED")
        self.work("CANCEL", "CANCELLED", **finding)
        self.due(self.resolve(made, "CANCEL"), "ok")

    def cancel_again(self, made):
        """What a second cancellation is told to return. None if the ledger has left the sale to a person."""
        if gist(self.resolve(made, "CANCEL")) == "KEPT":
            self.due(self.listed(), ["CANCEL_REFUSED"])
            return None
        self.cancel(made)
        return int(self.last_chore["claim"]["part"].get("paid", 0))

    def chore(self, kind):
        """This task's next chore of a kind. Those that earlier scripts have left are ended."""
        until = time.time() + 90
        while time.time() < until:
            polled = self.client.ask("PollChores", dict(provider=self.provider, wait_ms=700, heeds_search_only=True))
            for chore in polled[0].get("chores", ()):
                claim = chore["claim"]
                if not claim["task"].startswith(self.task.split("/")[0]):
                    self.settle(chore, "CANCELLED" if chore["kind"].endswith("CANCEL") else "ENDED")
                elif chore["kind"].endswith(kind) and self.find(claim["token"])["state"] == claim["state"]:
                    return chore
        self.due("no chore", kind)

    def settle(self, chore, outcome, **fields):
        named = dict(task=chore["claim"]["task"], token=token(chore), chore_id=chore["id"])
        if outcome == "CANCELLED":
            named["covers_amendments"] = True
        return self.ask("Settle", findings=[named | dict(outcome="OUTCOME_" + outcome) | fields])

    def work(self, kind, outcome, **fields):
        self.last_chore = self.chore(kind)
        return state(self.due(self.settle(self.last_chore, outcome, **fields), "ok")["claims"][0])

    def say(self, made, outcome, **fields):
        finding = dict(task=self.task, token=made, manual=True, note="looked", version=self.find(made)["version"])
        return self.ask("Settle", findings=[finding | dict(outcome="OUTCOME_" + outcome) | fields])

    def report(self, made, outcome, purpose="", key="", **fields):
        terms = {"terms": dict(purpose="PURPOSE_" + purpose, key=key)} if purpose else {}
        return self.ask("Report", task=self.task, token=made, outcome="REPORT_" + outcome, **terms, **fields)

    def find(self, made):
        return self.must("Review/FindClaim", token=made)["claim"]

    def is_now(self, made, right, *ends):
        claim = self.find(made)
        self.due([state(claim), *sorted(end[10:] for end in claim.get("looseEnds", ()))], [right, *sorted(ends)])

    def listed(self):
        return sorted(end[10:] for c in self.of_task("GetTask").get("open", ()) for end in c.get("looseEnds", ()))

    def entries(self):
        cursor, entries = 0, []
        while cursor is not None:
            page = self.of_task("ListEntries", cursor=cursor)
            cursor, entries = page.get("nextCursor"), entries + page.get("entries", [])
        return entries

    def money(self, kind="payment"):
        entries = [entry for entry in self.entries() if entry["kind"] == kind]
        return [sum(int(entry.get(field, 0)) for entry in entries) for field in ("paid", "held")]

    def soon(self, read, right):
        until = time.time() + 90
        while (got := read()) != right and time.time() < until:
            time.sleep(0.3)
        self.due(got, right)

    def account(self, limit, name="/card", **fields):
        self.must("Review/SetAccount", name=self.task + name, limit=limit, **dict(currency="usd") | fields)
        return [self.task + name]

    def uses(self, card, right):
        self.soon(lambda: int(self.must("Review/GetAccount", name=card[0])["account"].get("used", 0)), right)


def main(scenario):
    """As plain.main, for a `scenario(story)`."""

    def told(api):
        trip = Story(Client(api.cluster.addrs), "trip", "inn")
        try:
            return scenario(trip)
        except Astray:
            raise AssertionError(trip.ops[-1]) from None

    plain.main(told)
