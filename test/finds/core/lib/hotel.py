"""Two trips book, move, replace and cancel one traveller's exclusive nights, at a hotel that keeps its own books.

    python3 test/finds/core/lib/hotel.py FIRST_SEED COUNT [MOVES_TO_LEAVE_OUT...]

The hotel reports at once, so no grant may be for a night that it has sold. Each run that breaks this is shrunk."""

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
from plain import gist, intent, state
from story import Story, token

MOVES = dict(book=6, move=6, refund=2, answer=2, fail=4, end=0.5, cancel=2, work=4, undo=1, confirm=1, close=0.3)


class Hotel:
    def __init__(self, client):
        self.guest = uuid.uuid4().hex
        self.trips = [Story(client, self.guest + name, f"hotel-{os.getpid()}") for name in "AB"]
        self.calls, self.answers, self.told, self.wrong, self.chores = [], [], [], set(), {}

    def nights(self, stay):
        sold = set()
        for call in self.calls:
            if call.stay is stay and call.made and not call.failed:
                sold = (sold | call.adds) - call.drops
        return set() if stay.cancelled or stay.failed else sold

    def pick(self, rand, fits):
        some = [call for call in self.calls if fits(call)]
        return some and [rand.choice(some)]

    def standing(self, rand):
        return self.pick(rand, lambda call: call.stay is call and self.nights(call))

    def begin(self, t):
        t.attempt = t.try_begin(uuid.uuid4().hex).get("attempt")
        return t.attempt

    def leave(self, t, attempt):
        if gist(t.ask("Finish", attempt=attempt)) != "ok":
            t.ask("Release", attempt=attempt)

    def call(self, rand, t, stay, span, amount, purpose, **fields):
        if not (attempt := self.begin(t)):
            return
        wish = t.wish(intent("lodging", self.guest, span), amount, purpose, attempt=attempt, **fields)
        if gist(answer := t.act("Claim", **wish)) == "UNRESOLVED":
            self.work(rand)
            answer = t.act("Claim", **wish)
        if not answer.get("granted"):
            self.told.append(f"{t.task[-1]} {purpose} {span}: {gist(answer)}")
            return self.leave(t, attempt)
        had = self.nights(stay) if stay else set()
        wanted = had if purpose == "REFUND" else set(range(*span))
        c = SimpleNamespace(id=len(self.calls), t=t, token=token(answer), adds=wanted - had, drops=had - wanted)
        how = rand.choice(["ok"] * 5 + ["pending", "pending", "slow", "slow", "timeout", "lost", "declined", "died"])
        c.stay, c.made, c.failed, c.cancelled = stay or c, how not in ("lost", "declined"), False, False
        follows = answer["claim"].get("follows", {})
        c.pending = how == "pending"
        self.told.append(f"{c.id} = {t.task[-1]} {purpose} {span} of {c.stay.id} {follows.get('how', '')[11:]} {how}")
        swapped = "SWAP" in follows.get("how", "") and t.find(follows["token"])["part"]["sale"]
        for other in self.calls:
            if other.stay is other and self.nights(other) & c.adds and other.token != swapped:
                self.wrong.add("sold twice " + ("in a trip" if other.t is t else "across trips"))
                self.told.append("TWICE")
        self.calls.append(c)

        def tell():
            if how == "died":
                t.ask("Release", attempt=attempt)
            if how in ("timeout", "lost", "declined"):
                t.ask("Fail", attempt=attempt, token=c.token, declined=how == "declined")
            else:
                t.ask("Commit", attempt=attempt, token=c.token, pending=c.pending)
            self.leave(t, attempt)

        self.answers.append(tell) if how == "slow" else tell()

    def book(self, rand):
        first, fields = rand.randint(1, 4), dict(differs=rand.choice(["REPLACE", "SWAP"]), exclusive=True)
        t = rand.choice(self.trips + self.trips[:1])
        if rand.random() < 0.3 and (effects := t.of_task("GetStanding").get("effects")):
            fields["follows"] = dict(token=token(rand.choice(effects)), how="SUCCESSION_" + fields["differs"])
        self.call(rand, t, None, (first, first + rand.choice([1, 1, 2, 3])), rand.choice([300, 400]), "BOOK", **fields)

    def move(self, rand):
        for stay in self.standing(rand):
            had = self.nights(stay)
            span = min(had) + rand.randint(-1, 1), max(had) + 1 + rand.randint(-1, 1)
            moved = any(
                c.stay is stay and c is not stay and c.made and not c.failed and c.adds | c.drops for c in self.calls
            )
            if span[0] < span[1] and not (moved and "--one-move" in sys.argv):
                terms = dict(of=stay.token, key=uuid.uuid4().hex, releases_rest=True)
                self.call(rand, stay.t, stay, span, rand.choice([50, -50]), "ADD", **terms)

    def refund(self, rand):
        for stay in self.standing(rand):
            self.call(rand, stay.t, stay, None, 10, "REFUND", of=stay.token, key=uuid.uuid4().hex)

    def report(self, call, outcome):
        self.told.append(f"{call.id} {outcome}: {gist(call.t.report(call.token, outcome))}")

    def fail(self, rand):
        for call in self.pick(
            rand, lambda c: c.stay is not c and c.made and (c.pending or "--pending" not in sys.argv)
        ):
            call.failed = True
            self.report(call, "ENDED")

    def confirm(self, rand):
        for call in self.pick(rand, lambda c: c.made and not c.failed):
            call.pending = False
            self.report(call, "CONFIRMED")

    def end(self, rand):
        for stay in self.standing(rand):
            stay.failed = True
            self.report(stay, "ENDED")

    def undo(self, rand):
        for stay in self.pick(rand, lambda c: c.cancelled and not c.failed):
            stay.cancelled = False
            receipt = plain.encoded(f'{{"id":"{uuid.uuid4().hex}"}}')
            self.told.append(
                f"{stay.id} UNDO_FAILED: {gist(stay.t.report(stay.token, 'UNDO_FAILED', receipt=receipt))}"
            )

    def cancel(self, rand):
        t = rand.choice(self.trips)
        if (effects := t.of_task("GetStanding").get("effects")) and self.begin(t):
            self.told.append(f"{t.task[-1]} cancels: {gist(t.resolve(token(rand.choice(effects)), 'CANCEL'))}")
            self.answers.append(functools.partial(self.leave, t, t.attempt))

    def close(self, rand):
        self.trips[0].ask(
            "Review/CloseTask", task=self.trips[0].task, note="over", cancel=(cancel := rand.random() < 0.5)
        )
        self.told.append(f"close A, cancel={cancel}")

    def answer(self, _):
        if self.answers:
            self.told.append("answer")
            self.answers.pop(0)()

    def chore(self, t, claim):
        def name(of):
            return of["token"], of["state"], of["part"].get("failedCancels")

        until = time.time() + 30
        while time.time() < until:
            if name(claim) in self.chores:
                return self.chores[name(claim)]
            if name(t.find(claim["token"])) != name(claim):  # A close has dropped the cancellation.
                return None
            for chore in t.must("PollChores", provider=t.provider, wait_ms=1000, heeds_search_only=True).get(
                "chores", ()
            ):
                self.chores[name(chore["claim"])] = chore
                if not chore["claim"]["task"].startswith(self.guest):
                    t.settle(chore, "CANCELLED" if chore["kind"].endswith("CANCEL") else "ENDED")
        raise AssertionError(f"no chore for {name(claim)} after {self.told}")

    def work(self, rand):
        calls = {call.token: call for call in self.calls}
        for t in self.trips:
            for claim in t.of_task("GetTask").get("open", ()):
                if state(claim) == "IN_DOUBT":
                    c = calls[claim["token"]]
                    outcome = "BARRED" if not c.made else "ENDED" if c.failed else "EXISTS"
                    t.settle(self.chore(t, claim), outcome, pending=c.pending and outcome == "EXISTS")
                    self.told.append(f"check {c.id}: {outcome}")
                elif state(claim) == "FOUND" and self.begin(t):
                    self.told.append(f"adopt: {gist(t.resolve(claim['token'], 'ADOPT'))}")
                    self.leave(t, t.attempt)
                elif state(claim) == "CANCELLING" and self.chore(t, claim):
                    stay, outcome = calls[claim["part"]["sale"]], rand.choice(["CANCELLED", "CANCELLED", "KEPT"])
                    stay.cancelled = outcome == "CANCELLED"
                    t.settle(self.chore(t, claim), outcome)
                    self.told.append(f"{stay.id} {outcome}")

    def play(self, moves):
        for name, seed in moves:
            if not self.wrong:
                getattr(self, name)(random.Random(seed))
        return self


def judge(addrs, seeds):
    client, weights, found = Client(addrs), {k: v for k, v in MOVES.items() if k not in sys.argv}, []
    client.ask("SetProvider", dict(name=f"hotel-{os.getpid()}", storm_control_off=True, pending_check_ms=3_000_000))
    for seed in seeds:
        rand = random.Random(seed)
        moves = [(name, rand.random()) for name in ["book", *rand.choices(list(weights), list(weights.values()), k=24)]]
        for wrong in sorted((run := Hotel(client).play(moves)).wrong)[:1]:
            for i in range(len(moves) - 1, -1, -1):
                if wrong in (less := Hotel(client).play(moves[:i] + moves[i + 1 :])).wrong:
                    run = less
                    del moves[i]
            found.append((wrong, seed, "; ".join(run.told)))
    return found


def scenario(api):
    first, count = map(int, sys.argv[1:3])
    with concurrent.futures.ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        shares = [range(first + n, first + count, 4) for n in range(4)]
        found = sorted(one for some in pool.map(functools.partial(judge, api.cluster.addrs), shares) for one in some)
    print(*(f"{wrong}, seed {seed}: {told}" for wrong, seed, told in found), sep="\n")
    return found, f"{count} runs: {dict(collections.Counter(wrong for wrong, *_ in found))}"


if __name__ == "__main__":
    plain.main(scenario)
