#!/usr/bin/env python3
"""Trips by Go, TypeScript and MCP workers, while workers and nodes are killed and frozen, and providers drop connections.

python3 load.py [SECONDS]. Each trip must end with one room, paid at its price less its refunds, and the ledger must agree."""

import collections
import itertools
import json
import random
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from shop import mcp_config

PRICES = {"Harbour": 300, "Quay": 350, "Station": 450, "Ritz": 800}
CONFIG = json.loads(json.dumps(mcp_config()).replace('"bank"', '"proxy-bank"')) | {
    "lease": "2s"
}  # A name of its own, because of G214.
SECONDS = int(next((arg for arg in sys.argv[1:] if arg.isdigit()), 120))


class Load:
    def __init__(self, r):
        self.rig, self.shop, self.end = r, r.shop, time.monotonic() + SECONDS
        self.numbers, self.counts, self.wrong, self.trips, self.hosts = (
            itertools.count(1),
            collections.Counter(),
            [],
            [],
            set(),
        )
        self.starters = [lambda: r.go("jobs"), lambda: r.ts("jobs")] * 2
        self.workers = [start() for start in self.starters]
        self.shop.before = self.shop.after = self.flake

    def stormy(self):
        return time.monotonic() < self.end

    def flake(self, _):
        time.sleep(random.random() * 0.05)
        if self.stormy() and random.random() < 0.06:
            raise ConnectionError

    def deliver(self, job):
        worker, number = random.choice(self.workers), next(self.numbers)
        hotel = random.choice(list(PRICES))  # Each delivery chooses anew.
        seen = len(worker.said)
        worker.write(
            {
                "id": number,
                "hotel": hotel,
                "amount": PRICES[hotel],
                "turn": random.random() < 0.3,
                "takeover": random.random() < 0.2,
            }
            | job
        )

        def find():
            return next((line for line in worker.said[seen:] if line.get("id") == number), None)

        rig.until(lambda: find() or not worker.reader.is_alive(), random.choice([0.05, 3, 30, 30, 30]))
        answer = find() or {"ok": False, "message": "none"}
        self.counts["done" if answer["ok"] else re.sub(r"trip-\S+|[A-Z2-7]{20}|\d+", "_", answer["message"])[:60]] += 1
        return answer

    def job(self, trip, step, do, **more):
        for _ in range(40):
            if (answer := self.deliver({"trip": trip, "step": step, "do": do} | more))["ok"]:
                return json.loads(answer["result"])["id"]
            if do == "refund" and "UNDONE" in answer["message"]:  # It was made, and its sale has been replaced since.
                return None
            time.sleep(0.1)
        raise AssertionError(f"{step} never finished: {answer}")

    def judge(self, trip, told, refunded):
        rooms = self.shop.standing(trip, "book")
        assert [room["id"] for room in rooms] == [told], f"told of {told}, and has {rooms}"
        assert self.shop.paid(trip) == rooms[0]["paid"] - refunded, (
            f"paid {self.shop.paid(trip)} for {rooms} less {refunded}"
        )

    def sdk_trip(self, trip):
        room, keys = self.job(trip, "book", random.choice(["hold", "change"])), set()
        for n in range(5):
            self.judge(trip, room, 20 * len(keys))
            match random.choice(["refund", "refund", "change", "room", "both"]):
                case "both":
                    keys.add(key := random.choice("abc"))
                    with ThreadPoolExecutor() as pool:
                        chats = [
                            pool.submit(self.job, trip, f"chat-{n}-{m}", "refund", key=key, amount=20) for m in range(2)
                        ]
                        room = self.job(trip, f"change-{n}", "change")
                        [chat.result() for chat in chats]
                case "refund":
                    keys.add(key := random.choice("abc"))
                    self.job(trip, f"chat-{n}", "refund", key=key, amount=20)
                case "change":
                    room = self.job(trip, f"change-{n}", "change")
                case "room":
                    room = self.job(trip, f"room-{n}", "room")
                    self.job(trip, f"room-{n}/pay", "pay")
        self.judge(trip, room, 20 * len(keys))

    def mcp_trip(self, trip):
        host = None

        def call(tool, **args):
            nonlocal host
            for _ in range(40):
                try:
                    if host is None or host.process.poll() is not None:
                        self.hosts.add(host := rig.Host(self.rig, CONFIG, trip.removeprefix("trip-")))
                except rig.Broken:
                    continue
                number = host.start(tool, **args)
                if self.stormy() and random.random() < 0.15:
                    time.sleep(random.random() * 0.1)
                    host.kill()
                ok, text = host.result(number)
                self.counts["mcp done" if ok else "mcp " + text[:50]] += 1
                if ok:
                    return json.loads(text.splitlines()[0])["id"] if text[0] == "{" else None
                args |= dict(re.findall(r'"(despite)": "(\w+)"', text))
            raise AssertionError(f"{tool} never succeeded: {text}")

        stay = {"guest": trip, "check_in": "2030-05-03", "check_out": "2030-05-06"}
        room = sale = None
        for n, hotel in enumerate(random.sample(list(PRICES), 2)):
            if n:
                call("harbour_cancel", id=room), call("reverse", id=sale)
            room, sale = (
                call("harbour_book", hotel=hotel, cents=PRICES[hotel], **stay),
                call("authorize", guest=trip, cents=900 + n),
            )
            call("capture", id=sale, cents=PRICES[hotel])
            keys = random.choices([f"a{n}", f"b{n}"], k=3)
            for key in keys:
                call("refund", id=sale, return_id=key, cents=20)
            self.judge(trip, room, 20 * len(set(keys)))
        host.kill()

    def travel(self, kind):
        while self.stormy():
            self.trips.append(trip := f"trip-{next(self.numbers)}")
            try:
                kind(trip)
                self.counts[kind.__name__] += 1
            except AssertionError as error:
                self.wrong.append(f"{trip}: {error}")
                print(self.wrong[-1])

    def freeze(self, process):
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.3, 4))
        process.send_signal(signal.SIGCONT)

    def hurt_workers(self):
        while self.stormy():
            time.sleep(random.random() * 2)
            n, live = (
                random.randrange(len(self.workers)),
                [host for host in list(self.hosts) if host.process.poll() is None],
            )
            self.counts["worker faults"] += 1
            if random.random() < 0.5:
                self.workers[n].kill()
                self.workers[n] = self.starters[n]()
            else:
                self.freeze(random.choice([self.workers[n], *live[:1]]).process)

    def hurt_nodes(self):
        while self.stormy():
            time.sleep(random.uniform(2, 6))
            n, nodes = random.randrange(3), self.rig.nodes
            self.counts["node faults"] += 1
            if random.random() < 0.5:
                nodes[n].kill(), nodes[n].wait(), time.sleep(random.random() * 2)
                nodes[n] = self.rig.node(n)
            else:
                self.freeze(nodes[n])

    def audit(self):
        on_card = 0
        for trip in self.trips:
            entries = self.rig.api("ListEntries", task=trip).get("entries", [])
            on_card += sum(int(e.get("paid", 0)) + int(e.get("held", 0)) for e in entries if e.get("accounts"))
            books, ledger = (
                sum(sale["paid"] for sale in self.shop.standing(trip, "book", "charge", "hold")),
                sum(int(e.get("paid", 0)) for e in entries),
            )
            if books != ledger:
                self.wrong.append(f"{trip}: the books have {books}, and the ledger {ledger}")
        account = self.rig.cli("account", "show", "card", "--json")
        if not re.search(rf'"used":\s*"?{on_card}\b', account):
            self.wrong.append(f"the card has {on_card}, and its account says {account}")
        self.wrong += [
            f"listed: {json.dumps(claim)[:900]}" for claim in self.rig.listed() if not self.is_overtaken_chat(claim)
        ]

    def is_overtaken_chat(self, claim):
        text = json.dumps(claim)
        self.counts["listed"] += 1
        return set(re.findall(r"LOOSE_END_\w+", text)) == {"LOOSE_END_STEP_DIED"} and re.search(
            r'(?i)stopped_?step": "chat', text
        )


def scenario(r):
    r.cli("account", "set", "card", "--limit", "1000000000", "--currency", "usd")
    load = Load(r)
    jobs = (
        [(load.travel, load.sdk_trip)] * 24
        + [(load.travel, load.mcp_trip)] * 6
        + [(load.hurt_workers,), (load.hurt_nodes,)]
    )
    threads = [threading.Thread(target=work, args=args, daemon=True) for work, *args in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    time.sleep(10)
    load.audit()
    print(*(f"{count:7} {what}" for what, count in load.counts.most_common()), *load.wrong[:30], sep="\n")
    return load.wrong and f"{len(load.wrong)} complaints"


if __name__ == "__main__":
    rig.main(scenario)
