"""Deadlines, closes, imports and manual findings under faults, on three sites. Each trip is judged from what its client was told.

    python3 chaos.py SEED NODES SECONDS [clocks] [disks] [moves] [doctor]

`clocks` makes one node's clocks jump. `disks` adds wiped disks, reboots and damaged files. `moves` drains nodes and changes their sites.
`doctor` falsifies some of the record, and must fail."""

import collections
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, Refused, b64, main, new_id, witness

SEED, NODES, SECONDS = map(int, sys.argv[1:4])
SITES = ["frankfurt", "paris", "oslo"]
SLACK = 6 if "clocks" in sys.argv else 1
now = time.monotonic


class Trips:
    def __init__(self, c):
        self.c, self.judges, self.wrong, self.counts = c, [], [], collections.Counter()
        self.cancels = collections.defaultdict(list)  # By task: each token that a worker was told to cancel, and when.

    def call(self, method, body):
        return self.c.call(method, body, patience=120, timeout=3)

    def tried(self, method, body, *reasons):
        try:
            return self.call(method, body)
        except Refused as refusal:
            if not refusal.message.startswith(reasons):
                raise

    def expect(self, holds, task, what):
        self.counts[what] += 1
        if not holds:
            self.wrong.append((task, what))

    def grant(self, task, step, kind, provider, **more):
        begun = self.tried(
            "Ledger/Begin", {"task": task, "step": step, "attemptId": new_id(), "leaseMs": 120000}, "CLOSED", "FENCED"
        )
        body = (
            begun
            and {
                "attempt": begun["attempt"],
                "claimId": new_id(),
                "provider": provider,
                "intent": {"kind": kind},
                "amount": 300,
            }
            | more
        )
        claimed = body and self.tried("Ledger/Claim", body, "FENCED", "CONFLICT", "DIFFERS", "DRIFT", "STALE")
        return (
            claimed
            and claimed["claim"]["state"] == "CLAIM_STATE_CLAIMED"
            and {"attempt": begun["attempt"], "token": claimed["claim"]["token"]}
        )

    def book(self, task, step="stay", kind="lodging", provider="hotel", **more):
        grant = self.grant(task, step, kind, provider, **more)
        return (
            grant
            and self.tried("Ledger/Commit", grant | {"receipt": b64(step), "finish": True}, "FENCED")
            and grant["token"]
        )

    def pay(self, task):
        return self.book(task, "pay", "payment", "bank", needs=[{"intent": {"kind": "lodging"}}])

    def standing(self, task):
        states = {
            e["claim"]["token"]: e["claim"]["state"]
            for e in self.call("Ledger/ListEffects", {"task": task}).get("effects", [])
        }
        return {token for token, state in states.items() if state == "CLAIM_STATE_COMMITTED"}

    def deadline(self, task, dice):
        def limit(seconds, version=0):
            deadline = {
                "requires": [{"kind": "payment"}],
                "withinMs": int(seconds * 1000),
                "otherwise": "OVERDUE_CANCEL" if cancels else "OVERDUE_LIST",
            }
            return self.tried(
                "Ledger/SetTask",
                {"task": task, "settingsVersion": version, "deadline": deadline if seconds else {}},
                "CLOSED",
            )

        room, within, cancels, plan = (
            self.book(task),
            dice.uniform(1, 25),
            dice.random() < 0.7,
            dice.choice(["pay", "pay", "none", "none", "extend", "remove"]),
        )
        due = now() + within
        version = limit(within)["settingsVersion"]
        time.sleep(dice.uniform(0, 3))
        spared = (plan == "pay" and self.pay(task)) or (plan == "remove" and limit(0, version))
        if plan == "extend" and (later := now() + within + 15) and limit(within + 15, version):
            due = later

        def judge():
            closure, told = self.c.closure(task), self.cancels[task]
            if spared:
                self.expect(
                    not closure
                    and not told
                    and room in self.standing(task)
                    and not self.call("Ledger/GetTask", {"task": task}).get("overdue"),
                    task,
                    "a met or removed deadline does nothing",
                )
            elif cancels:
                self.expect(
                    closure and closure.get("settled") and not self.standing(task) and room in dict(told),
                    task,
                    "a missed deadline cancels",
                )
                self.expect(all(at > due - SLACK for _, at in told), task, "no deadline is early")
            else:
                self.expect(
                    not closure and "OVERDUE" in str(self.call("Review/ListWaiting", {"ofTask": task})),
                    task,
                    "a missed deadline lists",
                )

        return judge

    def close(self, task, dice):
        room, cancel = self.book(task), dice.random() < 0.6
        charge = self.pay(task)
        flight = self.book(task, "fly", "flight", "air")
        with ThreadPoolExecutor(1) as pool:
            car = pool.submit(self.book, task, "drive", "car", "air")
            time.sleep(dice.uniform(0, 0.02))
            self.call("Review/CloseTask", {"task": task, "cancel": cancel, "note": "why"})
            self.expect(
                not self.tried(
                    "Ledger/Begin", {"task": task, "step": "late", "attemptId": new_id(), "leaseMs": 1000}, "CLOSED"
                ),
                task,
                "nothing begins after a close",
            )

        def judge():
            order = list(dict.fromkeys(token for token, _ in self.cancels[task]))
            self.expect(self.c.closure(task).get("settled"), task, "a close settles")
            if cancel:
                made = [t for t in (car.result(), flight, room, charge) if t]
                self.expect(
                    [t for t in order if t in made] == made and not self.standing(task),
                    task,
                    "a close cancels all, in order",
                )
            else:
                self.expect(
                    not order and {t for t in (car.result(), flight, room, charge) if t} <= self.standing(task),
                    task,
                    "a close keeps all",
                )

        return judge

    def retain(self, task, dice):
        self.book(task)
        period, sent = dice.choice([dice.uniform(8, 25), 3600]), now()
        self.call("Review/CloseTask", {"task": task, "retentionMs": int(period * 1000)})
        if period < 3600:

            def early():
                return self.expect(
                    not self.call("Review/DescribeTask", {"task": task})["closure"].get("shrunkAtMs")
                    or now() > sent + period - SLACK,
                    task,
                    "no erasure is early",
                )

            threading.Timer(period - SLACK - 1, early).start()
        return lambda: self.expect(self.c.erased(task) == (period < 3600), task, "just the due tasks are erased")

    def imports(self, task, dice):
        body = {"task": task, "intent": {"kind": "lodging"}, "provider": "hotel", "amount": 300, "note": "statement"}
        with ThreadPoolExecutor(4) as pool:
            copies = [
                pool.submit(self.tried, "Review/Import", body | {"receipt": b64(receipt)}, "CONFLICT")
                for receipt in "aab"
            ]
            booked = pool.submit(self.book, task, request=b64("other"))
        winners = {f.result()["claim"]["token"] for f in copies if f.result()} | (
            {booked.result()} if booked.result() else set()
        )
        return lambda: self.expect(
            len(winners) == 1 and self.standing(task) == winners, task, "one of rival imports and claims stands"
        )

    def finding(self, task, dice):
        grant = self.grant(task, "stay", "lodging", "phone")
        self.call("Ledger/Fail", grant)
        self.tried("Ledger/Release", {"attempt": grant["attempt"]}, "FENCED")
        version, by_command = self.call("Ledger/GetTask", {"task": task})["open"][0]["version"], dice.random() < 0.15

        def settle(outcome):
            if by_command:
                return (
                    self.c.cli(
                        "settle",
                        task,
                        grant["token"],
                        "--outcome",
                        outcome,
                        "--state",
                        "in-doubt",
                        "--note",
                        outcome,
                        check=False,
                    ).returncode
                    == 0
                )
            finding = {
                "task": task,
                "token": grant["token"],
                "manual": True,
                "note": outcome,
                "outcome": f"OUTCOME_{outcome.upper()}",
                "version": version,
            }
            return (
                self.call("Ledger/Settle", {"findings": [finding]})["claims"][0]["state"]
                == {"exists": "CLAIM_STATE_FOUND", "barred": "CLAIM_STATE_VOID"}[outcome]
            )

        outcomes = dice.sample(["exists", "barred"], 2)
        with ThreadPoolExecutor(2) as pool:
            won = [outcome for outcome, done in zip(outcomes, pool.map(settle, outcomes), strict=False) if done]

        def judge():
            notes = [e["note"] for e in self.call("Review/GetHistory", {"task": task})["events"] if e.get("manual")]
            self.expect(
                (notes == won and len(won) == 1) or (by_command and not won and len(notes) < 2),
                task,
                "one of rival findings is recorded",
            )
            self.expect(
                (grant["token"] in str(self.call("Review/ListWaiting", {"ofTask": task}))) == (notes != ["barred"]),
                task,
                "an open claim is listed",
            )

        return judge

    def agent(self, stop, seed):
        dice = random.Random(seed)
        while not stop.is_set():
            kind = dice.choice([self.deadline, self.deadline, self.close, self.retain, self.imports, self.finding])
            task = f"{kind.__name__}-{new_id()}"
            try:
                self.judges.append(kind(task, dice))
            except Exception as error:
                self.wrong.append((task, repr(error)))

    def worker(self, provider):
        while True:
            try:
                for chore in self.c.once(
                    "Ledger/PollChores", {"provider": provider, "waitMs": 500, "heedsSearchOnly": True}, timeout=3
                ).get("chores", []):
                    claim, cancel = chore["claim"], chore["kind"] == "CHORE_KIND_CANCEL"
                    if cancel:
                        self.cancels[claim["task"]].append((claim["token"], now()))
                    finding = {
                        "task": claim["task"],
                        "token": claim["token"],
                        "choreId": chore["id"],
                        "outcome": "OUTCOME_CANCELLED" if cancel else "OUTCOME_EXISTS",
                    }
                    self.call("Ledger/Settle", {"findings": [finding]})
            except Refused:
                time.sleep(0.05)


def fault(c, dice, wrong_node):
    one, pause = dice.randrange(NODES), dice.uniform(0.3, 6)
    site = [i for i in range(NODES) if i % 3 == one % 3]
    kind = dice.choice(
        ["kill", "stop", "pause", "site", "pause site", "all", "pause all", "lead", "lead"]
        + ["clock"] * 6 * ("clocks" in sys.argv)
        + ["wipe", "reboot", "power", "table", "table", "table"] * 2 * ("disks" in sys.argv)
        + ["drain", "relabel"] * 4 * ("moves" in sys.argv)
    )
    who = list(range(NODES)) if kind in ("all", "pause all", "power") else site if "site" in kind else [one]
    if kind == "lead":
        c.cli("lead", *dice.choice([["--anywhere"], dice.sample(SITES, 1), dice.sample(SITES, 2)]), check=False)
    elif kind == "drain":
        c.cli("drain", c.addrs[one], "--timeout", "5s", check=False)
        c.cli("drain", c.addrs[one], "--undo", "--timeout", "5s", check=False)
    elif kind == "clock":
        c.lab.clock(f"n{wrong_node}", dice.choice([0, 3, 30, 3600, 86400 * 400]) * dice.choice([-1, 1]))
    elif "pause" in kind:
        c.send(signal.SIGSTOP, *who)
        time.sleep(pause)
        c.send(signal.SIGCONT, *who)
    else:
        c.kill(*who, how=signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        for i in who if kind in ("wipe", "reboot", "power") else []:
            witness(c.addrs[i]).unlink(missing_ok=True)
        if kind == "relabel":
            c.sites[one] = dice.choice(SITES)
        if kind == "wipe":
            shutil.rmtree(c.folder(one))
        if kind == "table" and (tables := list((c.folder(one) / "state").glob("*.sst"))):
            dice.choice(tables).unlink()
        time.sleep(pause)
        c.start(*who)
        time.sleep(6 * (kind in ("wipe", "table")))
    return kind


def story(lab):
    dice, stop = random.Random(SEED), threading.Event()
    wrong_node = dice.randrange(NODES)
    lab.clock(f"n{wrong_node}")
    c = Cluster(lab, "n", NODES, sites=[SITES[i % 3] for i in range(NODES)]).init(partitions=6)
    trips = Trips(c)
    for provider in ("hotel", "bank", "air", "phone"):
        c.call("Ledger/SetProvider", {"name": provider, "batchSize": 8})
    for provider in ("hotel", "bank", "air") * 4:
        threading.Thread(target=trips.worker, args=[provider], daemon=True).start()
    agents = [threading.Thread(target=trips.agent, args=[stop, dice.random()], daemon=True) for _ in range(30)]
    [agent.start() for agent in agents]
    end, faults = now() + SECONDS, collections.Counter()
    while now() < end:
        time.sleep(dice.uniform(1, 4))
        trips.wrong += [
            (f"n{i}", f"exited with {p.poll()}: {lab.log(f'n{i}')[-1500:]}")
            for i, p in c.procs.items()
            if p.poll() is not None
        ]
        faults[fault(c, dice, wrong_node)] += 1
    stop.set()
    [agent.join() for agent in agents]
    time.sleep(65)
    if "doctor" in sys.argv:
        for task in dice.sample(sorted(trips.cancels), 40):
            trips.cancels[task] = [(token, at - 60) for token, at in reversed(trips.cancels[task])]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda judge: judge(), trips.judges))
    print(
        f"{len(trips.judges)} trips and {sum(faults.values())} faults",
        dict(faults),
        dict(trips.counts),
        collections.Counter(what for _, what in trips.wrong),
        sep="\n",
    )
    for what, task in {what: task for task, what in trips.wrong}.items():
        print(
            task,
            what,
            c.closure(task),
            trips.cancels[task],
            c.cli("task", "history", task, check=False).stdout,
            sep="\n",
        )
    return trips.wrong and f"{len(trips.wrong)} complaints"


main(story)
