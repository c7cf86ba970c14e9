"""chaos.py SEED SECONDS: switches a loaded ledger from cluster to cluster under faults, and checks what the clients were told."""

import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter

from pair import PASSING, Cluster, Refused, b64, main, new_id

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])


class Load:
    def __init__(self, cluster):
        self.clusters, self.wrong, self.pause, self.busy = [cluster], [], False, 0
        self.paid, self.slots, self.closed, self.released, self.fed = {}, {}, set(), set(), {}
        self.first_answer, self.last_asked, self.lock = {}, {}, threading.Lock()
        self.cursor, self.caught_up = cluster.call("Review/ReadFeed", {"cursor": "now"})["cursor"], 0
        time.sleep(2)
        self.since = int(time.time() * 1000)
        for work in [self.read] + [self.work] * 6:
            threading.Thread(target=self.repeat, args=[work], daemon=True).start()

    def repeat(self, work):
        while True:
            try:
                work()
            except Exception as error:
                self.note(f"{work.__name__}: {error!r}")
                time.sleep(1)

    def note(self, what):
        print("WRONG", what, flush=True)
        self.wrong.append(what)

    def call(self, method, body):
        while True:
            cluster, asked = random.choice(self.clusters), time.monotonic()
            try:
                answer = cluster.once(method, body, timeout=3)
            except Refused as refusal:
                if refusal.code not in PASSING:
                    raise Refused(refusal.code, f"{method} at {cluster.name}: {refusal.message}") from None
                time.sleep(0.002 if "is a standby" in refusal.message else 0.03)
                continue
            with self.lock:
                self.first_answer.setdefault(cluster, time.monotonic())
                self.last_asked[cluster] = max(asked, self.last_asked.get(cluster, 0))
            return answer

    def read(self):
        asked = time.monotonic()
        page = self.call("Review/ReadFeed", {"cursor": self.cursor, "waitMs": 200})
        for e in page.get("events", []):
            if e["kind"] == "FEED_KIND_REPLAYING":
                self.note(f"a replay: {e}")
            if "paid" in e:
                self.fed[e["task"], e["id"]] = int(e["paid"])
        self.cursor = page["cursor"]
        if page.get("caughtUp"):
            self.caught_up = asked
            time.sleep(0.1 if self.pause else random.choice([0.1, 0.1, 6]))

    def work(self):
        if self.pause:
            return time.sleep(0.05)
        with self.lock:
            self.busy += 1
        try:
            self.trip()
        finally:
            with self.lock:
                self.busy -= 1

    def trip(self):
        shared = random.random() < 0.3
        task, card, who = (
            f"big-{random.randrange(3)}" if shared else new_id(),
            f"card/{random.randrange(4)}",
            f"p{random.randrange(20000)}",
        )
        attempt = self.call("Ledger/Begin", {"task": task, "step": new_id(), "attemptId": new_id(), "leaseMs": 120000})[
            "attempt"
        ]

        def effect(amount, sign, **more):
            try:
                answer = self.call(
                    "Ledger/Claim",
                    {
                        "attempt": attempt,
                        "claimId": new_id(),
                        "provider": "hotel",
                        "amount": amount,
                        "intent": {"kind": "lodging", "subject": who},
                    }
                    | more,
                )
            except Refused as refusal:
                if refusal.code == "failed_precondition" and "FENCED" not in refusal.message:
                    return None
                raise
            if not answer.get("granted"):
                return None
            token = answer["claim"]["token"]
            if sign > 0 and (other := self.slots.get(who)) not in (None, task) and other not in self.released:
                self.note(f"{who} is granted to {task} and {other}")
            self.slots[who] = task
            receipt = f'"R9{token} {"x" * random.choice([0] * 60 + [20000, 20000, 60000])}"'
            self.call("Ledger/Commit", {"attempt": attempt, "token": token, "receipt": b64(receipt)})
            self.paid[token] = task, card, sign * amount
            return token

        token = effect(
            random.randrange(100, 999),
            1,
            accounts=[card],
            exclusive=True,
            terms={"purpose": "PURPOSE_CHARGE", "currency": "usd"},
        )
        if token and random.random() < 0.3:
            effect(random.randrange(1, 99), -1, terms={"purpose": "PURPOSE_REFUND", "key": "k", "of": token})
        self.call("Ledger/Finish", {"attempt": attempt})
        if not shared and random.random() < 0.4:
            if release := random.random() < 0.4:
                self.released.add(task)
            self.closed.add(task)
            self.call(
                "Review/CloseTask",
                {"task": task, "retentionMs": random.choice([1000, 8000]), "releaseAccounts": release},
            )

    def pages(self, method, body):
        page = {"nextCursor": ""}
        while "nextCursor" in page:
            yield (page := self.call(method, body | {"cursor": page["nextCursor"]}))

    def check(self):
        self.pause = True
        time.sleep(0.2)
        end = time.monotonic() + 60
        while self.busy and time.monotonic() < end:
            time.sleep(0.05)
        quiet = time.monotonic()
        while self.caught_up < quiet and time.monotonic() < end:
            time.sleep(0.05)
        if time.monotonic() > end:
            return self.note(f"a hang: {self.busy} workers are busy")
        time.sleep(1.5)
        total, used = sum(amount for *_, amount in self.paid.values()), Counter()
        for task, card, amount in self.paid.values():
            used[card] += amount * (task not in self.released)
        for card, amount in used.items():
            for _ in range(30):
                if int((account := self.call("Review/GetAccount", {"name": card})["account"]).get("used", 0)) == amount:
                    break
                time.sleep(0.5)
            else:
                self.note(f"{account} should have {amount}")
        spent = sum(
            int(t.get("paid", 0))
            for page in self.pages("Review/ListSpending", {"fromMs": self.since})
            for t in page.get("totals", [])
        )
        if not total == spent == sum(self.fed.values()):
            self.note(f"paid {total}, spending {spent}, feed {sum(self.fed.values())}")
        standing = [
            (token, task) for token, (task, _, amount) in self.paid.items() if task not in self.closed and amount > 0
        ]
        for token, task in standing[-300:] + random.sample(standing, min(len(standing), 100)):
            if self.call("Review/FindClaim", {"token": token})["claim"]["state"] not in (
                "CLAIM_STATE_COMMITTED",
                "CLAIM_STATE_AMENDED",
            ):
                self.note(f"{token} of {task} is not committed")
        for token, task in random.sample(standing[:30], min(len(standing), 3)):
            if not any(
                page.get("claims") or page.get("unreached")
                for page in self.pages("Review/SearchClaims", {"text": f"R9{token}"})
            ):
                self.note(f"find misses {token} of {task}")
        for who, task in random.sample(sorted(self.slots.items()), min(len(self.slots), 100)):
            holders = [
                h["task"] for h in self.call("Review/GetSlots", {"kind": "lodging", "subject": who}).get("holders", [])
            ]
            if holders != [task] * (task not in self.released):
                self.note(f"{who} of {task} has the holders {holders}")
        print(f"checked {len(self.paid)} effects", flush=True)
        self.pause = False


def story(lab):
    dice = random.Random(SEED)
    if SEED % 2:
        lab.secure()
    first = Cluster(lab, "c0-").init(5)
    if lab.tls:
        lab.use_key(first.cli("key", "create", "on-call", "--role", "operator", "--namespace", "*").stdout)
    for line in ["provider set hotel", "feed --keep 1h", "index on"] + [
        f"account set card/{i} --limit 999999999 --currency usd" for i in range(4)
    ]:
        first.cli(*line.split())
    load, end, n, counts = Load(first), time.monotonic() + SECONDS, 0, Counter()

    def fault(cluster, kinds):
        i, kind = dice.randrange(len(cluster.addrs)), dice.choice(kinds)
        kind = "kill" if kind == "wipe" and cluster.replicas == 1 else kind
        print(f"  {kind} {cluster.name}{i}", flush=True)
        counts[kind] += 1
        which = [] if kind.endswith("all") else [i]
        if kind.startswith("pause"):
            cluster.send(signal.SIGSTOP, *which)
            time.sleep(dice.uniform(0.5, 4))
            return cluster.send(signal.SIGCONT, *which)
        cluster.kill(*which, how=signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        if kind == "wipe":
            shutil.rmtree(cluster.folder(i))
        time.sleep(dice.uniform(0, 2))
        cluster.start(*which)

    while time.monotonic() < end and not load.wrong:
        n += 1
        second, partitions = Cluster(lab, f"c{n}-", dice.choice([1, 3, 3, 4])), dice.choice([1, 2, 3, 5, 7, 12, 29])
        print(f"switch {n}, to {len(second.addrs)} nodes and {partitions} partitions", flush=True)
        keys = (
            ["--key-file", lab.dir / "certs/first.key", "--from-key-file", lab.dir / "certs/first.key"]
            if lab.tls
            else []
        )
        lab.run(
            "standby",
            "init",
            "--from",
            first.addr,
            "--addr",
            second.addrs[0],
            "--partitions",
            partitions,
            "--replicas",
            second.replicas,
            *keys,
        )
        time.sleep(1)
        load.clusters, follow, kinds = (
            [first, second],
            second.follow(first, wait=False),
            ["kill", "stop", "pause", "kill all", "pause all"],
        )
        for turn in range(3):
            time.sleep(dice.uniform(0, 1.5))
            if follow.poll() is not None:
                load.note(f"follow has exited with {follow.returncode}: {lab.log('follow-' + second.name)[-500:]}")
            if turn < 2 and dice.random() < 0.4:
                follow.kill()
                counts["follow killed"] += 1
                time.sleep(dice.uniform(0, 3))
                follow = second.follow(first, wait=False)
            elif turn < 2:
                fault(dice.choice([first, second]), kinds + ["wipe", "wipe"] * turn)
            else:
                time.sleep(3)
        for turn in range(9):
            was = first.call("Backup/ReadCatalog").get("departure")
            switch = lab.start(
                "standby",
                "switch",
                "--from",
                first.addr,
                "--addr",
                second.addr,
                "--spool",
                lab.dir,
                "--max-pause",
                "3s",
                log=f"switch{n}",
            )
            if turn < 3:
                goal = dice.choice(["SEALING", "SEALING", "MOVED"])
                while switch.poll() is None and (
                    (now := first.call("Backup/ReadCatalog").get("departure")) == was
                    or (goal == "MOVED" and goal not in now["state"])
                ):
                    time.sleep(0.002)
                how = dice.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGINT, signal.SIGCONT])
                switch.send_signal(how)
                print(f"  {how.name} at {goal}", flush=True)
                counts[f"switch {how.name}"] += 1
                fault(dice.choice([first, second]), kinds)
                time.sleep(dice.choice([0, 0, 4]))
                switch.send_signal(signal.SIGCONT)
            if switch.wait(100) == 0:
                break
            print("  switch:", lab.log(f"switch{n}")[-200:].strip().splitlines()[-1:], flush=True)
        else:
            return "the switch never succeeds"
        if follow.wait(60):
            load.note(f"follow has exited with {follow.returncode}: {lab.log('follow-' + second.name)[-500:]}")
        time.sleep(1)
        load.check()
        if load.last_asked[first] > load.first_answer[second]:
            load.note("both clusters have served")
        for cluster in first, second:
            for i, process in cluster.procs.items():
                if process.poll() is not None or "panic" in lab.log(f"{cluster.name}{i}"):
                    load.note(f"{cluster.name}{i} has died: {lab.log(f'{cluster.name}{i}')[-1500:]}")
        load.clusters = [second]
        first.stop()
        for i in first.procs:
            shutil.rmtree(first.folder(i))
        first = second
    print(n, "switches;", dict(counts))
    return "; ".join(load.wrong[:3])


main(story)
