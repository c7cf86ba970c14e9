"""Runs random steps with and without failed attempts, at a provider that declines some calls and keeps its own books.

    python3 test/finds/core/lib/reruns.py FIRST_SEED COUNT [--wild | --other] [--once] [--sure]

A retry must leave the provider's books as a run with no failure does. With --wild the attempts differ, catch any refusal, and use more
of the API. They are then held only to their own answers. With --once each step has one failed attempt, and with --sure no call is declined.
With --other the failed attempts pick other hotels and cards, and only what stands in the end is compared.
No node may die. Each trip that breaks a rule is shrunk and printed."""

import collections
import concurrent.futures
import http.client
import json
import multiprocessing
import random
import sys
import time
import uuid

import plain
from plain import encoded, gist, intent, state
from story import refusal

WILD, OTHER = "--wild" in sys.argv, "--other" in sys.argv
SLOTS = dict(room=intent("lodging", "ann", (1, 4)), car=intent("car"), pay=intent("payment"))
SLOTS |= dict(bob=intent("lodging", "bob", (1, 4)), short=intent("lodging", "ann", (1, 3)), pay2=intent("payment", "b"))
SIGNS = dict(HOLD=0, RELEASE=0, REFUND=-1)


class Died(Exception):
    pass


def draw(rand):
    def call(slot, purpose, what, amount, **more):
        how = rand.choice(["KEEP", "REPLACE", "REPLACE", "REPLACE", "SWAP", "SWAP", "KEEP_OR_SWAP"][OTHER : 7 - OTHER])
        made = dict(slot=slot, purpose=purpose, what=what, amount=amount, how=how, **more)
        if rand.random() < 0.22 and "--sure" not in sys.argv:
            made["what"] = "declined"
        extras = "dry", "unread", "on_loss", "alone", "pending", "by_token", "turn", "group", "unstated", "card"
        return made | {extra: True for extra in extras if WILD and rand.random() < 0.06}

    room = call(
        rand.choice(["room"] * 6 + ["bob", "short"] * WILD),
        "BOOK",
        *rand.choice([("ritz", 300), ("inn", 210), ("savoy", 450)]),
    )
    charge = call(
        rand.choice(["pay"] * 9 + ["pay2"] * WILD),
        "CHARGE",
        rand.choice("ab"),
        rand.choice([0, 0, 300]),
        needs=rand.random() < 0.85,
    )
    hold, capture = call("pay", "HOLD", "hold", 900), call("pay", "CAPTURE", "capture", 0, needs=True)
    refund = call("pay", "REFUND", "refund", 17, key=rand.choice("xy"))
    night = call("room", "ADD", "night", 100, key=rand.choice("mn"))
    car = call("car", "BOOK", rand.choice("uv"), 50, needs=rand.random() < 0.5)
    more = call("pay", "ADD", "more", rand.choice([100, -40]), key=rand.choice("pq"), needs=rand.random() < 0.5)
    moves = [[room]] * 4 + [[charge]] * 3 + [[hold, capture], [hold, call("pay", "RELEASE", "release", 0)]]
    moves += [
        [charge, refund],
        [night],
        [night, charge],
        [car],
        [charge, more],
        [dict(cancel=rand.choice(["room", "pay", "car"]))],
    ]
    return rand.choice(moves + [[refund], [capture], [more]] * WILD)


class Trip:
    def __init__(self, addr):
        self.link, self.task, self.seq = http.client.HTTPConnection(addr, timeout=20), uuid.uuid4().hex, 0
        self.sales, self.made, self.told, self.wrong, self.counts_on = {}, {}, [], "", []
        if WILD:
            self.ask("SetTask", task=self.task, budgets=dict(card=1500))

    def ask(self, method, **fields):
        path = f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}"
        for _ in range(25):
            try:
                self.link.request("POST", path, json.dumps(fields), {"Content-Type": "application/json"})
                answer = json.load(self.link.getresponse())
            except (OSError, http.client.HTTPException):
                break
            if answer.get("code") == "internal":
                self.wrong = "an internal error"
            if answer.get("code") not in ("unavailable", "resource_exhausted"):
                return answer
            time.sleep(0.2)
        raise Died(f"{method} {fields}, after {'; '.join(self.told)}")

    def act(self, method, **fields):
        """Does the task's chores while they hold the request up."""
        for _ in range(6):
            if gist(answer := self.ask(method, **fields)) != "UNRESOLVED" or not self.work():
                break
        if gist(answer) == "STALE":
            self.seen = refusal(answer).get(10, [b""])[0].decode()
        return answer

    def work(self):
        findings, adopted = [], False
        for claim in self.ask("GetTask", task=self.task).get("open", ()):
            token, now = claim["token"], state(claim)
            if now == "IN_DOUBT" or (now == "COMMITTED" and claim.get("pending")):
                findings.append(dict(token=token, outcome="OUTCOME_EXISTS" if token in self.made else "OUTCOME_BARRED"))
            elif now == "FOUND":
                adopted = self.ask(
                    "Resolve", attempt=self.attempt, token=token, resolution="RESOLUTION_ADOPT", provisional=True
                )
            elif now in ("CANCELLING", "STRAY"):
                self.made[token].update(paid=0, stands=False)
                findings.append(dict(token=token, outcome="OUTCOME_CANCELLED", covers_amendments=True))
        done = findings and self.ask(
            "Settle", findings=[one | dict(task=self.task, chore_id="unpolled") for one in findings]
        )
        assert "code" not in done, done
        return done or adopted

    def wish(self, call):
        self.seq += 1
        wish = dict(
            attempt=self.attempt, claim_id=uuid.uuid4().hex, intent=SLOTS[call["slot"]], provider="inn", seq=self.seq
        )
        wish |= dict(
            amount=call["amount"], request=encoded(call["what"]), if_differs="IF_DIFFERS_" + call["how"], seen=self.seen
        )
        if "unstated" not in call or call["purpose"] not in ("BOOK", "CHARGE"):
            wish["terms"] = dict(purpose="PURPOSE_" + call["purpose"], currency="usd", key=call.get("key", ""))
        if call.get("needs"):
            by_token = "by_token" in call and self.got.get("room")
            wish["needs"] = [dict(token=by_token) if by_token else dict(intent=intent("lodging"))]
            wish["cancel_on_loss"] = "on_loss" in call
        wish |= dict(budget="card") if "card" in call else {}
        wish |= dict(start_unread="START_UNREAD_ALWAYS") if "unread" in call else {}
        return wish | dict(stands_alone="alone" in call)

    def claim(self, call):
        wish = self.wish(call)
        if call.get("needs") and not call["amount"]:
            if "code" in (priced := self.act("Claim", **wish, dry=dict(needs_only=True))):
                return priced
            wish["priced_on"] = [
                dict(token=c["token"], amount=int(c.get("amount", 0))) for c in priced.get("needs", ())
            ]
            wish["amount"] = sum(need["amount"] for need in wish["priced_on"])
        elif not call["amount"] and call["purpose"] == "CHARGE":
            wish["amount"] = 250
        if "dry" in call:
            self.ask("Claim", **wish, dry={})
        if "turn" in call:
            opened = self.act(
                "OpenTurn", attempt=self.attempt, request_id=uuid.uuid4().hex, calls=[dict(id="0", claim=wish)]
            )
            wish |= dict(turn=dict(turn=opened["turn"], call="0")) if opened.get("passes") else {}
        if "group" in call and "turn" not in wish:
            return (answer := self.act("ClaimAll", claims=[wish])).get("claims", [answer])[0]
        return self.act("Claim", **wish)

    def call(self, call, dies):
        """Returns how it went."""
        if slot := call.get("cancel"):
            self.seq += 1
            if not (token := self.got.pop(slot, None)):
                return "ok"
            fields = dict(attempt=self.attempt, token=token, seq=self.seq, seen=self.seen)
            return gist(self.act("Resolve", **fields, resolution="RESOLUTION_CANCEL"))
        if "code" in (answer := self.claim(call)) or (answer.get("granted") and call["what"] == "declined"):
            self.got.pop(call["slot"], None)  # A replacement may have cancelled it.
        if "code" in answer:
            return "declined" if "with no effect" in answer["message"] else gist(answer)
        claim = answer["claim"]
        named, part = dict(attempt=self.attempt, token=claim["token"]), claim.get("part", {})
        if answer.get("granted"):
            if dies == "before":
                return "dies"
            if answer.get("unread"):
                self.ask("Mark", **named, read=True)
            if call["what"] == "declined":
                self.ask("Fail", **named, declined=True)
                return "declined"
            if call["purpose"] in ("BOOK", "CHARGE", "HOLD"):
                sale = self.sales[claim["token"]] = dict(what=call["what"], paid=0, stands=True)
            else:
                sale = self.made[part["sale"]]
            self.made[claim["token"]] = sale
            sale["paid"] += SIGNS.get(call["purpose"], 1) * int((part or claim).get("amount", 0))
            sale["stands"] = call["purpose"] != "RELEASE" or sale["paid"] > 0
            if dies == "after":
                return "dies"
            self.ask("Commit", **named, pending="pending" in call)
            self.work()
        if call["purpose"] == "REFUND" and not answer.get(
            "granted"
        ):  # It may have been carried over from another sale.
            return "handed"
        kind = SLOTS[call["slot"]]["kind"]
        self.got = {slot: token for slot, token in self.got.items() if SLOTS[slot]["kind"] != kind} | {
            call["slot"]: claim["token"]
        }
        if call["purpose"] == "RELEASE":
            del self.got[call["slot"]]
        return "made" if answer.get("granted") else "handed"

    def run(self, step, calls, end="finish"):
        began = self.ask(
            "Begin", task=self.task, step=step, attempt_id=uuid.uuid4().hex, lease_ms=600_000, takeover=True
        )
        if "attempt" not in began:
            return gist(began)
        self.attempt, self.seen, self.got, went = began["attempt"], "", {}, "ok"
        self.told.append(f"[{step}]")
        for n, call in enumerate(calls):
            self.told.append(
                " ".join(str(k if v is True else v) for k, v in call.items() if v and k != "else")
                + " cancel" * ("cancel" in call)
            )
            went = self.call(call, end if n == len(calls) - 1 else "")
            self.told[-1] += f" -> {went}"
            if went not in ("ok", "made", "handed", "declined", "dies") and not WILD:
                end = "release"
                break
        if end == "finish":
            went = gist(self.act("Finish", attempt=self.attempt, seen=self.seen, leave_unfounded=True))
            self.counts_on = list(self.got.values()) if went == "ok" and step == "step" else []
        if end in ("finish", "release"):
            self.ask("Release", attempt=self.attempt)
        self.told.append(f"{end}: {went}")
        return went if end == "finish" else "failed " + went

    def play(self, before, attempts):
        self.run("before", before)
        for calls, end in attempts:
            self.ended = self.run("step", calls, end)
        self.work()
        self.listed = [c for c in self.ask("GetTask", task=self.task).get("open", ())]
        entries = self.ask("ListEntries", task=self.task).get("entries", ())
        if not self.listed and sum(int(e.get("paid", 0)) for e in entries) != sum(
            s["paid"] for s in self.sales.values()
        ):
            self.wrong = "the entries differ"
        if not self.listed and not all(self.made[token]["stands"] for token in self.counts_on):
            self.wrong = "it finishes on a sale that has gone"
        self.books = [tuple(sale.values()) for sale in self.sales.values()]
        self.link.close()
        return self


def judge_one(addr, before, calls, cuts):
    """A cut is how far an attempt comes, how it ends, and the calls that it makes otherwise."""
    attempts = [
        ([c for n, call in enumerate(calls[:at]) for c in other.get(n, [call])], end) for at, end, other in cuts
    ]
    if OTHER:
        attempts = [([call | call.get("else", {}) for call in some], end) for some, end in attempts]
        calls = [{name: value for name, value in call.items() if name != "else"} for call in calls]
    if not WILD and (free := Trip(addr).play(before, [(calls, "finish")])).ended != "ok":
        return "", None
    trip = Trip(addr).play(before, [*attempts, (calls, "finish")])
    if not WILD:
        trip.told.append(f"with no failure: {free.books}")
        if OTHER and (trip.ended != "ok" or trip.listed):
            return "", None
        if trip.ended != "ok":
            trip.wrong = f"the retry is {trip.ended}"
        elif sorted(s for s in trip.books if s[2]) != sorted(s for s in free.books if s[2]):
            trip.wrong = "other sales stand"
        elif not OTHER and trip.books != free.books:
            trip.wrong = "a sale is made again"
    return trip.wrong and trip.wrong + ", unlisted" * (not trip.listed), f"{'; '.join(trip.told)}; books: {trip.books}"


def judge(addr, seeds):
    found = []
    for seed in seeds:
        rand = random.Random(seed)
        room = dict(slot="room", purpose="BOOK", what="ritz", amount=300, how="REPLACE")
        before = [room, room | dict(slot="pay", purpose="CHARGE", what="a", needs=True)][: rand.randrange(3)]
        calls = [room | dict(what="savoy", amount=450)] + [
            c for _ in range(rand.randint(2, 5 + 3 * WILD)) for c in draw(rand)
        ]
        for call in calls * OTHER:
            if call.get("purpose") in ("BOOK", "CHARGE", "HOLD") and rand.random() < 0.4:
                call["else"] = dict(what="other", amount=call["amount"] and call["amount"] + rand.choice([0, 30]))
        cuts = [
            (
                rand.choice([len(calls), rand.randint(1, len(calls))]),
                rand.choice(["release", "release", "kill", "before", "after"]),
                {rand.randrange(len(calls)): draw(rand)[: rand.randrange(3)] for _ in range(rand.randrange(3) * WILD)},
            )
            for _ in range(1 if "--once" in sys.argv else rand.randint(1, 3))
        ]
        wrong, told = judge_one(addr, before, calls, cuts)
        for i in range(len(cuts) - 1, -1, -1) if wrong else ():
            if (less := judge_one(addr, before, calls, cuts[:i] + cuts[i + 1 :]))[0] == wrong:
                told = less[1]
                del cuts[i]
        for i in [*range(len(calls) - 1, -1, -1)] * 2 if wrong else ():
            fewer = calls[:i] + calls[i + 1 :], [(at - (at > i), end, other) for at, end, other in cuts]
            if (less := judge_one(addr, before, *fewer))[0] == wrong:
                (calls, cuts), told = fewer, less[1]
        found.append((wrong or ("right" if told else "never finishes"), len(told or ""), seed, wrong and told))
    return found


def scenario(api):
    first, count = map(int, sys.argv[1:3])
    api.must("SetProvider", name="inn", storm_control_off=True)
    with concurrent.futures.ProcessPoolExecutor(6, multiprocessing.get_context("fork")) as pool:
        shares = [range(first + n, first + count, 6) for n in range(6)]
        jobs = [pool.submit(judge, api.cluster.addrs[0], share) for share in shares]
    if errors := [repr(job.exception()) for job in jobs if job.exception()]:
        said = [line for node in api.cluster.nodes for line in api.cluster.said(node, ever=True)]
        return True, "\n".join(errors + [line for line in said if "panic" in line or "/ledger/" in line][:20])
    found = sorted(one for job in jobs for one in job.result())
    print(*(f"{wrong}, seed {seed}: {told}" for wrong, _, seed, told in found if told), sep="\n")
    return any(told for *_, told in found), dict(collections.Counter(wrong for wrong, *_ in found))


if __name__ == "__main__":
    plain.main(scenario)
