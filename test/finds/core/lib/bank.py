"""Plays random payments against a bank that keeps its own books, and whose events come late, twice and in any order.

    python3 test/finds/core/lib/bank.py FIRST_SEED COUNT [MOVES_TO_LEAVE_OUT...]

A trip that lists nothing must agree with the bank. Each one that does not is shrunk and printed.
`--listed` also compares most listed trips, and `--again` repeats each failed cancellation at the end."""

import collections
import concurrent.futures
import functools
import multiprocessing
import os
import random
import sys
import time
import uuid
from types import SimpleNamespace

import plain
from load import Client
from plain import encoded, gist, state
from story import FOR_ROOMS, PAY, ROOM, Story, token

MOVES = dict(open=3, follow=8, answer=3, outside=3, fail=2, lapse=1, cancel=1.5, work=5, event=6, late=2, close=0.2)
MOVES |= dict(undo=2, end=0.3, keep=2)
AMOUNTS = dict(CAPTURE=[101, 203], REFUND=[11, 23, 47], ADD=[59, -7], RELEASE=[0])


class Trip:
    def __init__(self, client):
        self.t, self.told = Story(client, uuid.uuid4().hex, "inn"), []
        self.parts, self.events, self.answers, self.cancels, self.wrong = [], [], [], {}, set()
        self.chores, self.accepted = {}, set()
        self.t.provider = f"bank-{os.getpid()}"
        self.t.of_task("SetTask", budgets=dict(card=100_000))
        self.t.step("hotel", ROOM, 300)

    def balance(self, sale):
        made = [p for p in self.parts if p.sale is sale and p.made and not p.failed]
        signs = dict(CHARGE=1, CAPTURE=1, ADD=1, REFUND=-1, CANCEL=-1)
        paid = sum(signs.get(p.purpose, 0) * p.amount for p in made)
        if sale.purpose != "HOLD" or sale.failed or any(p.purpose in ("RELEASE", "CANCEL") or p.rest for p in made):
            return paid, 0
        return paid, sale.made * sale.amount - sum(p.amount for p in made if p.purpose == "CAPTURE")

    def part(self, sale, purpose, amount, token=None, rest=False):
        p = SimpleNamespace(id=f"p{len(self.parts)}", purpose=purpose, amount=amount, token=token, rest=rest)
        p.sale, p.made, p.failed, p.pending, p.late = sale or p, False, False, False, False
        self.parts.append(p)
        return p

    def make(self, p):
        paid, held = self.balance(p.sale)
        fits = dict(CAPTURE=p.amount <= held, RELEASE=held > 0, REFUND=p.amount <= paid, ADD=paid > max(-p.amount, 0))
        p.made = fits.get(p.purpose, True)
        if p.made:
            self.emit(p, "CONFIRMED")
        return p.made

    def emit(self, p, outcome):
        fields = dict(receipt=encoded(f'{{"id":"{p.id}"}}'), amount=abs(p.amount))
        if not p.token and outcome != "UNDO_FAILED":
            fields |= dict(purpose=p.purpose.replace("CANCEL", "REFUND"), key=p.id)
        send = functools.partial(self.t.report, p.token or p.sale.token, outcome, **fields)
        self.events.append(SimpleNamespace(name=f"{p.id} {outcome}", send=send, done=False))

    def deliver(self, event):
        told = gist(event.send())
        event.done = event.done or told != "UNRESOLVED"
        self.told.append(f"event {event.name}: {told}")

    def by_token(self, text):
        return next((p for p in self.parts if p.token == text), None)

    def begin(self):
        self.t.attempt = self.t.try_begin(uuid.uuid4().hex).get("attempt")
        return self.t.attempt

    def leave(self, attempt):
        if gist(self.t.ask("Finish", attempt=attempt)) != "ok":
            self.t.ask("Release", attempt=attempt)

    def call(self, rand, amount, purpose, **fields):
        t = self.t
        if not (attempt := self.begin()):
            return
        wish = t.wish(PAY, amount, purpose, **fields)
        answer = t.act("Claim", **wish)
        if gist(answer) == "UNRESOLVED" and fields.get("differs") == "REPLACE":
            self.work(None)
            answer = t.act("Claim", attempt=attempt, **wish)
        if not answer.get("granted"):
            self.told.append(f"claim {purpose} {amount}: {gist(answer)}")
            return self.leave(attempt)
        part = answer["claim"]["part"]
        sale = self.by_token(part["sale"])
        p = self.part(sale, purpose, int(part.get("amount", 0)), token(answer), fields.get("releases_rest"))
        how = rand.choice(["ok"] * 6 + ["pending"] * 3 + ["slow", "slow", "timeout", "lost", "lost"])
        p.step, p.asked = attempt["step"], (purpose, amount)
        p.late, p.pending = how == "lost", how == "pending"
        if how != "lost" and not self.make(p):
            how = "declined"
        self.told.append(f"{p.id} = {purpose} {p.amount} {fields.get('differs', '')}{'rest' * bool(p.rest)} {how}")

        def tell():
            if how in ("ok", "pending", "slow"):
                receipt = encoded(f'{{"id":"{p.id}"}}')
                if (
                    gist(t.ask("Commit", attempt=attempt, token=p.token, receipt=receipt, pending=how == "pending"))
                    != "ok"
                ):
                    return t.ask("Release", attempt=attempt)
            else:
                t.ask("Fail", attempt=attempt, token=p.token, declined=how == "declined")
            self.leave(attempt)

        self.answers.append((p.id, tell)) if how == "slow" else tell()

    def open(self, rand):
        fields = dict(needs=FOR_ROOMS, budget="card", differs=rand.choice(["REPLACE", "SWAP"]))
        self.call(rand, rand.choice([400, 500, 600]), rand.choice(["HOLD", "CHARGE"]), **fields)

    def purpose_for(self, rand, sale):
        paid, held = self.balance(sale)
        return rand.choice(
            ["CAPTURE", "CAPTURE", "RELEASE"] * (held > 0) + ["REFUND", "REFUND", "ADD"] * (paid > 0) or ["REFUND"]
        )

    def follow(self, rand):
        for sale in [p for p in self.parts if p.sale is p][-1:]:
            amount = rand.choice(AMOUNTS[purpose := self.purpose_for(rand, sale)])
            self.call(rand, amount, purpose, key=str(amount), releases_rest=amount == 203)

    def pick(self, rand, fits):
        some = [p for p in self.parts if fits(p)]
        return some and [rand.choice(some)]

    def outside(self, rand):
        for sale in self.pick(rand, lambda p: p.sale is p and any(self.balance(p))):
            purpose = self.purpose_for(rand, sale).replace("ADD", "REFUND")
            amount = dict(CAPTURE=rand.choice([130, 170]), REFUND=rand.choice([13, 29]), RELEASE=0)[purpose]
            if self.make(p := self.part(sale, purpose, amount)):
                self.told.append(f"{p.id} = outside {purpose} {amount} of {sale.id}")

    def lose(self, rand, purposes, outcome="ENDED"):
        for p in self.pick(rand, lambda p: p.made and not p.failed and p.purpose in purposes and p.amount):
            if p.purpose != "HOLD" or self.balance(p)[1]:
                p.failed = True
                self.emit(p, outcome)
                self.told.append(f"{p.id} fails")

    def fail(self, rand):
        self.lose(rand, ("CAPTURE", "REFUND", "ADD"))

    def lapse(self, rand):
        self.lose(rand, ("HOLD",))

    def end(self, rand):
        self.lose(rand, ("CHARGE",))

    def undo(self, rand):
        self.lose(rand, ("CANCEL",), "UNDO_FAILED")

    def late(self, rand):
        for p in self.pick(rand, lambda p: p.late and not p.made):
            self.told.append(f"{p.id} arrives: {self.make(p)}")

    def cancel(self, rand):
        for sale in self.pick(rand, lambda p: p.sale is p and any(self.balance(p))):
            self.cancel_sale(sale)

    def cancel_sale(self, sale):
        if self.begin():
            self.told.append(f"cancel {sale.id}: {gist(self.t.resolve(sale.token, 'CANCEL', stands_alone=True))}")
            self.answers.append(("the cancel", functools.partial(self.leave, self.t.attempt)))

    def close(self, rand):
        self.t.ask("Review/CloseTask", task=self.t.task, note="over", cancel=(cancel := rand.random() < 0.5))
        self.told.append(f"close, cancel={cancel}")

    def keep(self, _):
        """A person accepts what is listed, if the books agree."""
        self.drain()
        books = [self.balance(p) for p in self.parts if p.sale is p]
        if self.t.money() == [sum(book[i] for book in books) for i in (0, 1)]:
            for claim in self.t.of_task("GetTask").get("open", ()):
                outcome = "CANCELLED" if state(claim) == "COMPENSATED" else "KEPT"
                self.told.append(
                    f"say {outcome} of {claim.get('looseEnds')}: {gist(self.t.say(claim['token'], outcome))}"
                )
                self.accepted |= {p.id for p in self.parts if p.failed} | {"trip"}

    def answer(self, _):
        if self.answers:
            name, tell = self.answers.pop(0)
            self.told.append(f"answer of {name}")
            tell()

    def event(self, rand):
        if self.events:
            self.deliver(rand.choice(self.events[-3:] if rand.random() < 0.7 else self.events))

    def chore(self, claim):
        def name(of):
            return of["token"], of["state"], of["part"].get("failedCancels")

        until = time.time() + 30
        while time.time() < until:
            if name(claim) in self.chores:
                return self.chores[name(claim)]
            if name(self.t.find(claim["token"])) != name(claim):  # A close has dropped the cancellation.
                return None
            polled = self.t.must("PollChores", provider=self.t.provider, wait_ms=1000, heeds_search_only=True)
            for chore in polled.get("chores", ()):
                self.chores[name(chore["claim"])] = chore
                if chore["claim"]["task"] != self.t.task:
                    self.t.settle(chore, "ENDED")
        raise AssertionError(f"no chore for {name(claim)} after {self.told}")

    def work(self, rand):
        t, busy = self.t, False
        for claim in t.of_task("GetTask").get("open", ()):
            p, now, part = self.by_token(claim["token"]), state(claim), claim.get("part", {})
            if now in ("IN_DOUBT", "CANCELLING", "STRAY"):
                if not (chore := self.chore(claim)):
                    continue
                settle = functools.partial(t.settle, chore)
            if now == "IN_DOUBT":
                outcome = "BARRED" if not p.made else "ENDED" if p.failed else "EXISTS"
                settle(outcome, **dict(receipt=encoded(f'{{"id":"{p.id}"}}')) if outcome == "EXISTS" else {})
                self.told.append(f"check {p.id}: {outcome}")
            elif now == "FOUND" and self.begin():
                self.told.append(f"adopt {p and p.id}: {gist(t.resolve(claim['token'], 'ADOPT'))}")
                self.leave(t.attempt)
            elif now == "CANCELLING" and claim["intent"]["kind"] == "lodging":
                settle("CANCELLED")
            elif now in ("CANCELLING", "STRAY"):
                if (key := (part["sale"], part.get("failedCancels"))) in self.cancels:
                    if not self.answers:
                        settle("CANCELLED", amount=self.cancels[key])
                    continue
                paid = min(int(part.get("paid", 0)), max(self.balance(self.by_token(part["sale"]))[0], 0))
                fee = self.cancels[key] = 5 * bool(rand and paid > 5 and rand.random() < 0.3)
                undo = self.part(self.by_token(part["sale"]), "CANCEL", paid - fee)
                undo.made = True
                if undo.amount:
                    self.emit(undo, "CONFIRMED")
                self.told.append(f"{undo.id} = CANCEL {undo.amount} of {undo.sale.id}, fee {fee}")
                tell = functools.partial(settle, "CANCELLED", amount=fee)
                self.answers.append((undo.id, tell)) if rand and rand.random() < 0.3 else tell()
            else:
                continue
            busy = True
        return busy

    def play(self, moves):
        for name, seed in moves:
            getattr(self, name)(random.Random(seed))
        self.drain()
        if "--again" in sys.argv:
            for sale in [p.sale for p in self.parts if p.purpose == "CANCEL" and p.failed]:
                self.cancel_sale(sale)
            self.drain()
        return self.compare()

    def drain(self):
        self.told.append("--")
        for _ in range(6):
            while self.answers:
                self.answer(None)
            busy, left = self.work(None), [event for event in self.events if not event.done]
            for event in left:
                self.deliver(event)
            if not busy and not left:
                break

    def compare(self):
        t = self.t
        task, money = t.of_task("GetTask"), t.money()
        listed = [(state(c), *c.get("looseEnds", ())) for c in task.get("open", ())]
        books = [self.balance(p) for p in self.parts if p.sale is p]
        bank = [sum(book[i] for book in books) for i in (0, 1)]
        for i, name in enumerate(("paid", "held")):
            if bank[i] != money[i] and not listed:
                self.wrong.add(f"{name} differs, unlisted")
            elif bank[i] != money[i] and {one[1:] for one in listed} <= {
                ("LOOSE_END_PART_FAILED",),
                ("LOOSE_END_UNPAID",),
            }:
                self.wrong.add(f"{name} differs, listed for something else")
            elif (
                bank[i] != money[i]
                and "--listed" in sys.argv
                and not any("LOOSE_END_CANCEL_UNPROVEN" in one for one in listed)
            ):
                self.wrong.add(f"{name} differs, listed")
        if not listed and not self.accepted and sum(paid > 5 or held > 0 for paid, held in books) > 1:
            self.wrong.add("two sales stand, unlisted")
        if not listed and int(task["budgets"][0].get("spent", 0)) != sum(money):
            self.wrong.add("the budget differs")
        for p in self.parts if not task.get("closed") else ():
            if p.token and p.failed and p.sale is not p and p.id not in self.accepted:
                anew = any(q.token and q.asked == p.asked and q.made and not q.failed for q in self.parts)
                replaced = any(q.sale is p.sale and q.purpose == "CANCEL" for q in self.parts)
                if not anew and not listed and bank[0] > 10 and (p.purpose == "REFUND" or not replaced):
                    self.wrong.add(f"a failed {p.purpose} is unlisted")
                if not anew and gist(t.try_begin(p.step)) == "done":
                    self.wrong.add(f"a failed {p.purpose} is done")
        chose = any(
            line.startswith(("cancel", "close")) or "= RELEASE" in line or "claim RELEASE" in line for line in self.told
        )
        if (
            not listed
            and not chose
            and not self.accepted
            and bank == [0, 0]
            and any(" ok" in line and "=" in line for line in self.told)
        ):
            self.wrong.add("the room is unpaid, unlisted")
        if not all(event.done for event in self.events):
            self.wrong.add("an event is never taken")
        for event in self.events:
            event.send()
        if t.money() != money:
            self.wrong.add("a copy moves money")
        self.told.append(f"bank {bank}, ledger {money}, listed {listed}")
        return self


def judge(addrs, seeds):
    client, weights, found = Client(addrs), {k: v for k, v in MOVES.items() if k not in sys.argv}, []
    client.ask("SetProvider", dict(name=f"bank-{os.getpid()}", storm_control_off=True, pending_check_ms=3_000_000))
    shrunk = collections.Counter()
    for seed in seeds:
        rand = random.Random(seed)
        names = ["open", *rand.choices(list(weights), list(weights.values()), k=rand.randint(8, 28))]
        moves = [(name, rand.random()) for name in names]
        for wrong in sorted((trip := Trip(client).play(moves)).wrong)[-1:]:
            shrunk[wrong] += 1
            for i in range(len(moves) - 1, -1, -1) if shrunk[wrong] <= 4 else ():
                if wrong in (less := Trip(client).play(moves[:i] + moves[i + 1 :])).wrong:
                    trip = less
                    del moves[i]
            found.append((wrong, seed, shrunk[wrong] <= 4 and "; ".join(trip.told)))
    return found


def scenario(api):
    first, count = map(int, sys.argv[1:3])
    with concurrent.futures.ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        shares = [range(first + n, first + count, 4) for n in range(4)]
        found = sorted(one for some in pool.map(functools.partial(judge, api.cluster.addrs), shares) for one in some)
    print(*(f"{wrong}, seed {seed}: {told}" for wrong, seed, told in found if told), sep="\n")
    return found, f"{count} trips: {dict(collections.Counter(wrong for wrong, *_ in found))}"


if __name__ == "__main__":
    plain.main(scenario)
