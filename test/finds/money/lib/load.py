"""Random trips against providers with books of their own, while nodes are killed, stopped, paused and cut off.

    python3 lib/load.py SECONDS [--faults] [--cuts] [--recounts] [--nodes=N]

--cuts uses nft, so run it in a network namespace of its own. Racers compete for tight limits and exclusive nights, and each grant is
checked against what is surely held. At the end, entries must match the providers' books, budgets and accounts."""

import collections
import random
import re
import signal
import subprocess
import sys
import threading
import time
import traceback

from rig import TRANSIENT, Provider, Refused, Task, b64, eventually, intent, main, new_id

PAY, ROOMS = intent("payment"), intent("lodging")
CARDS, TIGHT, LIMIT = [f"card/{n}" for n in range(40)], [f"tight/{n}" for n in range(3)], 1000
counts, wrong, lock, over = collections.Counter(), [], threading.RLock(), threading.Event()


def complain(kind, text, trip=None):
    counts["WRONG " + kind] += 1
    if counts["WRONG " + kind] <= 4:
        wrong.append(f"{kind}: {text}")
        print("WRONG", kind, text, *(trip.log if trip else []), sep="\n    ", flush=True)


class Books(Provider):
    def __init__(self, *args):
        self.sales, self.barred, self.trips = {}, set(), {}
        super().__init__(*args, batchSize=20, choreTimeoutMs=1500)

    def do(self, kind, claim):
        with lock:
            trip = self.trips.get(claim.task)
            if kind == "CHORE_KIND_CHECK":
                if not (part := self.calls.get(claim.token)):
                    self.barred.add(claim.token)
                    return {"outcome": "OUTCOME_BARRED"}
                if part["failed"]:
                    return {"outcome": "OUTCOME_ENDED"}
                return {"outcome": "OUTCOME_EXISTS", "receipt": b64({"id": part["id"]}), "pending": part["pending"]}
            sale = self.sales[claim.part.sale]
            tries = claim.part.get("failedCancels", 0)
            if sale["kept"] or sale["cancels"].get(tries, {}).get("failed"):
                return {"outcome": "OUTCOME_KEPT"}
            if tries not in sale["cancels"]:
                paid = 0 if sale["parts"][0]["failed"] and sale["parts"][0]["purpose"] != "hold" else claim.part.paid
                fee = min(paid, random.choice([0, 0, 7]))
                sale["cancels"][tries] = {"back": paid - fee, "fee": fee, "failed": False}
                trip.log.append(f"  provider cancels {claim.token[:4]} paid={claim.part.paid} fee={fee}")
            return {"outcome": "OUTCOME_CANCELLED", "amount": sale["cancels"][tries]["fee"], "coversAmendments": True}


def paid_of(sale):
    signs = {"refund": -1, "hold": 0, "release": 0}
    parts = sum(signs.get(p["purpose"], 1) * p["amount"] for p in sale["parts"] if not p["failed"])
    return parts - sum(c["back"] for c in sale["cancels"].values() if not c["failed"])


def gone(sale):
    return any(not c["failed"] for c in sale["cancels"].values())


class Trip(Task):
    def __init__(self, cluster, bank, hotel):
        super().__init__(cluster, "trip-" + new_id())
        self.bank, self.hotel, self.log, self.mail, self.sales, self.seen = bank, hotel, [], [], [], []
        self.cards, self.who, self.final = random.sample(CARDS, random.choice([1, 2])), "guest-" + new_id(), None
        bank.trips[self.name] = hotel.trips[self.name] = self

    def act(self, step, provider, slot, purpose, amount=0, **more):
        if purpose in ("book", "charge", "hold"):
            more |= {"accounts": self.cards, "budget": "all", "what": random.randrange(2)}
        self.log.append(
            f"{step.name}: {purpose} {amount} {slot['span'] or ''} { ({k: v for k, v in more.items() if k in ('key', 'differs', 'terms', 'cancelOnLoss')}) } {'needs' if more.get('needs') else ''}"
        )
        answer = step.claim(provider, slot, purpose, amount, waitMs=random.choice([0, 300, 300]), **more)
        claim = answer.claim
        self.log[-1] += f" -> {'granted' if answer.granted else 'handed'} {claim.token[:4]} {claim.part.amount}"
        if not answer.granted:
            return
        counts["grants"] += 1
        luck = random.random()
        with lock:
            sale = provider.sales.get(claim.part.sale)
            unfit = sale and (
                gone(sale)
                or (sale["parts"][0]["failed"] and purpose != "refund")
                or (purpose == "refund" and claim.part.amount > paid_of(sale))
            )
            if sends := luck > 0.12 and not unfit and claim.token not in provider.barred:
                if not sale:
                    sale = provider.sales[claim.part.sale] = {
                        "parts": [],
                        "cancels": {},
                        "kept": random.random() < 0.04,
                        "provider": provider,
                    }
                    self.sales.append(sale)
                part = {
                    "claim": claim,
                    "purpose": purpose,
                    "amount": claim.part.amount,
                    "id": new_id(),
                    "failed": False,
                    "pending": random.random() < 0.15,
                    "key": more.get("key"),
                }
                if purpose == "refund" and any(p["key"] == part["key"] and not p["failed"] for p in sale["parts"]):
                    complain("key", "one key was refunded twice", self)
                provider.calls[claim.token] = part
                sale["parts"].append(part)
                if purpose == "refund":
                    self.mail.append(
                        ("record", sale["parts"][0]["claim"], "refund", part["id"], part["amount"])
                    ) if not part["pending"] else 0
        self.log[-1] += f" sent={bool(sends)} pending={sends and part['pending']}"
        if luck < 0.05 or luck > 0.9:
            self.log[-1] += " DIES"
            return "dies"
        if sends:
            step.commit(claim, {"id": part["id"]}, pending=part["pending"])
        else:
            step.call("Fail", attempt=step.attempt, token=claim.token, declined=True)

    def one_call(self, step):
        standing, pick, how = self.standing(), random.random(), random.choice(["REPLACE", "SWAP"])
        rooms, pay = [c for c in standing if c.provider == "hotel"], [c for c in standing if c.provider == "bank"]
        if not rooms or pick < 0.15:
            return self.act(
                step,
                self.hotel,
                intent("lodging", self.who, random.choice([(1, 3), (3, 5)])),
                "book",
                random.choice([200, 300, 450]),
                differs=how,
                exclusive=True,
            )
        if not pay or pick < 0.3 or (pay[0].unfounded and pick < 0.8):
            return self.act(
                step,
                self.bank,
                PAY,
                random.choice(["charge", "hold"]),
                sum(r.amount for r in rooms),
                needs=[ROOMS],
                differs=how,
                cancelOnLoss=random.random() < 0.3,
            )
        if pick < 0.37:
            target = random.choice(standing)
            self.log.append(f"{step.name}: cancel {target.token[:4]}")
            return step.resolve(target, "CANCEL", waitMs=500) and None
        n = random.randrange(3)
        if pay[0].part.held and pick < 0.7:
            if random.random() < 0.2:
                return self.act(step, self.bank, PAY, "release")
            return self.act(step, self.bank, PAY, "capture", 60 + 20 * n, key=f"c{n}", terms={"releasesRest": n == 2})
        if pick < 0.85:
            return self.act(step, self.bank, PAY, "refund", 11 + n, key=f"r{n}")
        return self.act(step, self.bank, PAY, "add", [30, 40, -9][n], key=f"a{n}")

    def provider_acts(self):
        with lock:
            if not self.sales:
                return
            sale, pick = random.choice(self.sales[-2:]), random.random()
            part, first = random.choice(sale["parts"]), sale["parts"][0]
            lowers = any(
                p["purpose"] == "refund" or p["amount"] < 0 for p in sale["parts"]
            )  # So that no total falls below 0, which is M202.
            alone = part is not first or part["purpose"] == "hold" or len(sale["parts"]) == 1
            if (
                pick < 0.4
                and not part["failed"]
                and alone
                and (part["purpose"] in ("refund", "hold") or (not lowers and not gone(sale)))
            ):
                part["failed"] = True
                self.mail.append(
                    ("report", part["claim"], "ENDED")
                    if part["claim"]
                    else ("record", first["claim"], "refund", part["id"], part["amount"], "ENDED")
                )
                self.log.append(
                    f"  provider fails {part['purpose']} {part['amount']} {part['claim'] and part['claim'].token[:4]}"
                )
                if part["purpose"] in ("capture", "add"):
                    return "now"
            elif (
                0.4 < pick < 0.8
                and sale["provider"] is self.bank
                and not gone(sale)
                and paid_of(sale) > 40
                and not any(p["pending"] for p in sale["parts"])
            ):
                sale["parts"].append(
                    {
                        "claim": None,
                        "purpose": "refund",
                        "amount": 5,
                        "id": new_id(),
                        "failed": False,
                        "pending": False,
                        "key": None,
                    }
                )
                self.mail.append(("record", first["claim"], "refund", sale["parts"][-1]["id"], 5))
                self.log.append(f"  support refunds 5 of {first['claim'].token[:4]}")
            elif pick > 0.9 and gone(sale) and not first["failed"]:
                for cancel in sale["cancels"].values():
                    cancel["failed"] = True
                self.mail.append(("report", first["claim"], "UNDO_FAILED"))
                self.log.append(f"  provider fails the cancel of {first['claim'].token[:4]}")

    def deliver(self, share):
        with lock:
            for part in (
                p
                for sale in self.sales
                for p in sale["parts"]
                if p["pending"] and not p["failed"] and random.random() < share
            ):
                part["pending"] = False
                self.mail.append(("report", part["claim"], "CONFIRMED"))
        for letter in random.sample(self.mail, len(self.mail)):
            if random.random() < share:
                self.log.append(f"webhook {letter[1].token[:4]} {letter[2:]}")
                try:
                    getattr(self, letter[0])(*letter[1:])
                    if share == 1 or random.random() < 0.8:
                        self.mail.remove(letter)
                except Refused as refusal:
                    self.log[-1] += " -> " + str(refusal)[:150]

    def run_step(self, name, calls):
        step = self.step(name)
        if step.begun.done:
            return
        for claim in self.cluster.call("GetTask", task=self.name).open or []:
            if claim.state in ("CLAIM_STATE_IN_DOUBT", "CLAIM_STATE_FOUND"):
                how = "CANCEL" if claim.part.sale == claim.token and random.random() < 0.3 else "ADOPT"
                self.log.append(f"{name}: {how} {claim.token[:4]}")
                self.attempt(lambda: step.resolve(claim, how, waitMs=500))
        for claim in step.begun.inherited:
            self.attempt(lambda: step.resolve(claim, "ADOPT", waitMs=0))
        for _ in range(calls):
            if self.attempt(lambda: self.one_call(step)) == "dies":
                break
            urgent = random.random() < 0.15 and self.provider_acts()
            self.deliver(1 if urgent else 0.5)
        else:
            if not self.attempt(step.finish):
                self.log.append(f"{name}: finished")
                return True
        step.release()

    def attempt(self, action):
        try:
            return action()
        except Refused as refusal:
            counts[refusal.why] += 1
            self.log.append("    refused " + str(refusal)[:130])
            if not refusal.why.isupper() and refusal.why not in TRANSIENT:
                complain("code", str(refusal), self)
            return refusal

    def run(self):
        self.cluster.call("SetTask", task=self.name, budgets={"all": 2500})
        number = 0
        for _ in range(random.randint(2, 7)):
            number += bool(self.attempt(lambda: self.run_step(f"s{number}", random.randint(1, 3))))
            entries = self.entries()
            if entries[: len(self.seen)] != self.seen:
                complain("entries", "an entry has changed", self)
            self.seen = entries
        self.deliver(1)
        cancel = random.random() < 0.3
        self.log.append(f"close cancel={cancel}")
        self.cluster.call("CloseTask", task=self.name, cancel=cancel, note="over")
        for _ in range(600):
            self.deliver(1)
            if self.cluster.call("DescribeTask", task=self.name).closure.settled or not {
                "IN_DOUBT",
                "FOUND",
                "CANCELLING",
                "STRAY",
            } & {c.state[12:] for c in self.cluster.call("GetTask", task=self.name).open}:
                break
            time.sleep(0.1)
        else:
            complain("hang", f"the close has not settled: {self.listed()}", self)
        self.deliver(1)
        time.sleep(0.3)
        self.audit()
        if random.random() < 0.5:
            self.cluster.call(
                "CloseTask", task=self.name, cancel=cancel, note="over", retentionMs=1, shortenRetention=True
            )

    def audit(self):
        while True:
            entries, task, standing = self.entries(), self.cluster.call("GetTask", task=self.name), self.standing()
            if entries == self.entries() and not any(
                c.state in ("CLAIM_STATE_CANCELLING", "CLAIM_STATE_STRAY") for c in task.open
            ):
                break
        self.final, listed = sum(e.paid + e.held for e in entries), bool(task.open)
        self.nights = {
            (c.intent.span["from"], c.intent.span.to)
            for c in [*standing, *task.open]
            if c.provider == "hotel" and c.state[12:] not in ("VOID", "COMPENSATED")
        }
        counts["trips"] += 1
        counts["trips listed"] += listed
        if (counted := task.budgets[0].spent + task.budgets[0].reserved) != self.final:
            complain("budget", f"it counts {counted}, and the entries {self.final}; {self.listed()}", self)
        for provider in self.bank, self.hotel:
            theirs, ours = (
                sum(paid_of(s) for s in self.sales if s["provider"] is provider),
                sum(e.paid for e in entries if e.provider == provider.name),
            )
            if theirs != ours and not listed and not self.mail:
                complain("books", f"{provider.name} has {theirs}, and the entries {ours}", self)


surely, nights_held = collections.Counter(), {}


def race(cluster, shop):
    """Counts an amount from its grant's answer until just before anything is sent that could free it."""
    trip, cards, amount = (
        Task(cluster, "race-" + new_id()),
        random.sample(TIGHT, random.choice([1, 2])),
        random.choice([200, 350, 500]),
    )
    who, first = f"shared-{random.randrange(3)}", random.randrange(5)
    slot, nights, step = intent("lodging", who, (first, first + 2)), [(who, first), (who, first + 1)], trip.step()

    def hold(change):
        with lock:
            for card in cards:
                surely[card] += change
                if change > 0 and surely[card] > LIMIT:
                    complain("limit", f"{card} has {surely[card]}")

    def make(*args, rise=0, **more):
        try:
            claim = step.claim(shop, slot, *args, accounts=cards, exclusive=True, **more).claim
        except Refused as refusal:
            counts["race " + refusal.why] += 1
            return make(*args, rise=rise, **more) if refusal.why == "UNRESOLVED" else None
        counts["race grants"] += 1
        hold(rise)
        with lock:
            for night in nights:
                if nights_held.setdefault(night, trip.name) != trip.name:
                    complain("slot", f"{night} is held twice")
        try:
            return step.commit(claim, shop.send(claim))
        except Refused as refusal:
            if refusal.why != "FENCED" or "--recounts" not in sys.argv:
                raise
            return claim

    if make("book", amount, rise=amount, waitMs=random.choice([0, 200])):
        time.sleep(random.random() / 10)
        if random.random() < 0.5:
            hold(-50)
            amount -= 50
            make("refund", 50, key="r")
        if random.random() < 0.5 and (new := make("book", amount + 100, rise=100, differs="REPLACE", what="other")):
            _room, amount = new, amount + 100
        if [c.amount for c in trip.standing()] != [amount] and "--recounts" not in sys.argv:
            complain("lost", f"{trip.name} should have {amount}")
        hold(-amount)
        with lock:
            for night in nights:
                nights_held.pop(night, None)
    cluster.call("CloseTask", task=trip.name, cancel=True, note="over", retentionMs=random.choice([0, 1]))


def cut(node, seconds):
    sockets = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines()
    own = int(node["addr"].rpartition(":")[2])
    ports = {own + 1} | {int(re.search(r":(\d+)", line)[1]) for line in sockets if f"pid={node['pid']}," in line} - {
        own
    }
    listed = "{" + ",".join(map(str, ports)) + "}"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table inet money {{ chain c {{ type filter hook input priority 0; tcp dport {listed} drop; tcp sport {listed} drop; }}; }}",
    )
    time.sleep(seconds)
    subprocess.run(["nft", "delete", "table", "inet", "money"], check=True)


def fault(cluster):
    node, kind = (
        random.choice(cluster.nodes),
        random.choice(
            ["kill", "kill", "stop", "pause", "pause", "kill all"]
            + ["cut", "cut"] * ("--cuts" in sys.argv)
            + ["recount"] * 2 * ("--recounts" in sys.argv)
        ),
    )
    counts["fault " + kind] += 1
    if kind == "cut":
        cut(node, random.uniform(0.5, 4))
    elif kind == "recount":
        for victim in cluster.nodes:
            cluster.kill(victim)
        for victim in cluster.nodes:
            victim["pid"] = cluster.spawn(victim["argv"] + ["--restored"]).pid
        time.sleep(6)
        eventually(
            lambda: (
                subprocess.run(
                    [cluster.binary, "release-hold", "--accept-data-loss", "--addr", node["addr"]], capture_output=True
                ).returncode
                == 0
            ),
            "the release",
            60,
        )
        time.sleep(random.random() / 2)
        cluster.kill(node)
        cluster.restart(node)
    elif kind == "pause":
        cluster.signal(node, signal.SIGSTOP)
        time.sleep(random.uniform(0.3, 4))
        cluster.signal(node, signal.SIGCONT)
    else:
        victims = cluster.nodes if kind == "kill all" else [node]
        for victim in victims:
            cluster.signal(victim, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        time.sleep(random.uniform(0.3, 3))
        for victim in victims:
            cluster.kill(victim)
            cluster.restart(victim)


def case(cluster):
    cluster.patience, cluster.timeout = 120, 2
    bank, hotel, shop, trips = (
        Books(cluster, "bank"),
        Books(cluster, "hotel"),
        Provider(cluster, "shop", batchSize=20, choreTimeoutMs=1500),
        [],
    )
    for n, card in enumerate(CARDS):
        cluster.account(card, 10**12, **[{}, {"period": "PERIOD_MONTH"}][n % 2])
    for card in TIGHT:
        cluster.account(card, LIMIT)

    def travel():
        trips.append(trip := Trip(cluster, bank, hotel))
        trip.run()

    def loop(work):
        while not over.is_set():
            try:
                work()
            except Exception as error:
                if getattr(error, "why", "") != "FENCED" or "--recounts" not in sys.argv:
                    complain("rig", traceback.format_exc())

    threads = [
        threading.Thread(target=loop, args=[work], daemon=True)
        for work in [travel] * 90 + [lambda: race(cluster, shop)] * (8 if "--faults" in sys.argv else 0)
    ]
    for thread in threads:
        thread.start()
    end = time.monotonic() + int(sys.argv[1])
    while time.monotonic() < end:
        time.sleep(random.uniform(1, 4))
        for node in cluster.nodes:
            if not cluster.running(node):
                logs = "".join(
                    path.read_text(errors="replace")
                    for path in [cluster.folder / "log", *cluster.folder.glob("dev/*.log")]
                )
                return [f"{node['name']} has died: {logs[max(logs.find('panic'), 0) :][:3000]}"]
        if "--faults" in sys.argv:
            fault(cluster)
    over.set()
    for thread in threads:
        thread.join()
    time.sleep(5)
    for card in CARDS + TIGHT:
        if (used := cluster.call("GetAccount", name=card).account.used) != (
            due := sum(trip.final or 0 for trip in trips if card in trip.cards)
        ):
            complain("account", f"{card} counts {used}, and its tasks' entries {due}")
    for who, due, trip in [(trip.who, trip.nights, trip) for trip in trips if trip.final is not None] + [
        (f"shared-{n}", set(), None) for n in range(3)
    ]:
        if (held := {(h["from"], h.to) for h in cluster.call("GetSlots", kind="lodging", subject=who).holders}) != due:
            complain("slots", f"{who} has {held}, and not {due}", trip)
    print(dict(sorted(counts.items())))
    return [line[:200] for line in wrong]


if __name__ == "__main__":
    main(case, nodes=int(next((a[8:] for a in sys.argv if a.startswith("--nodes=")), 3)))
