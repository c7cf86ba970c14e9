"""Random calls, reports and imports on tasks that live through 0.7.0, a mixed cluster, a step back, the upgrade, a switch,
a restore and a salvage. No move may change what is read of a task, or what an account has counted.

    releases.py SEED [--new]      # --new leaves 0.7.0 out"""

import collections
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.moves import Cluster, Refused, b64, earlier_release, main, new_id, terms, wait_for

SEED, TASKS = int(sys.argv[1]), 600
ANSWERS = collections.Counter()


class Trip:
    def __init__(self, n):
        self.name, self.r, self.tokens, self.steps = f"t{n}", random.Random(SEED * 10000 + n), [], 0

    def ask(self, method, body):
        try:
            answer = self.at.call(method, body, patience=20)
        except Refused as refusal:
            ANSWERS[method, refusal.code] += 1
            if refusal.code in ("no_answer", "unavailable", "internal"):
                raise RuntimeError(f"{self.name}: {method} {body}: {refusal}") from None
            return {}
        ANSWERS[method, "ok"] += 1
        if (token := answer.get("claim", {}).get("token")) and token not in self.tokens:
            self.tokens.append(token)
        return answer

    def some_call(self):
        r = self.r
        purpose = r.choice(["book", "book", "charge", "charge", "hold", "capture", "release", "add", "add", "refund"])
        call = {"terms": terms(purpose), "amount": r.choice([100, 300, 450]), "request": b64(r.choice("ab"))}
        call |= {"intent": {"kind": "payment"}, "provider": "bank"}
        if purpose == "book" or (purpose == "add" and r.random() < 0.5):
            first = r.choice([1, 1, 2])
            span = {"from": first, "to": first + r.choice([2, 2, 3])}
            call |= {"intent": {"kind": "lodging", "subject": self.name, "span": span}, "provider": "hotel"}
            call["exclusive"] = True
        if purpose in ("book", "charge", "hold"):
            call["accounts"] = [f"card/{self.name}"]
        if purpose in ("charge", "capture") and r.random() < 0.6:
            call |= {"needs": [{"intent": {"kind": "lodging"}}], "cancelOnLoss": r.random() < 0.3}
        if purpose in ("add", "refund"):
            call["terms"]["key"] = f"k{r.randrange(4)}"
            call["amount"] = r.choice([20, 80, 100] + [-30] * (purpose == "add"))
        if purpose == "release":
            del call["amount"]
        return call

    def step(self):
        r = self.r
        self.steps += r.random() < 0.8
        begin = {
            "task": self.name,
            "step": f"s{self.steps}",
            "attemptId": new_id(),
            "leaseMs": 600000,
            "takeover": True,
        }
        if not (attempt := self.ask("Ledger/Begin", begin).get("attempt")):
            return
        for _ in range(r.randint(1, 3)):
            if self.tokens and r.random() < 0.15:
                how = r.choice(["RESOLUTION_CANCEL", "RESOLUTION_ADOPT"])
                self.ask("Ledger/Resolve", {"attempt": attempt, "token": r.choice(self.tokens[-3:]), "resolution": how})
                continue
            claim = self.some_call() | {"attempt": attempt, "claimId": new_id()}
            if "accounts" in claim:
                claim["ifDiffers"] = r.choice(["IF_DIFFERS_REPLACE", "IF_DIFFERS_SWAP"])
            if not (answer := self.ask("Ledger/Claim", claim)) and r.random() < 0.8:
                self.settle()
                answer = self.ask("Ledger/Claim", claim) if r.random() < 0.8 else {}
            if answer.get("granted"):
                of = {"attempt": attempt, "token": answer["claim"]["token"]}
                if r.random() < 0.1:
                    self.ask("Ledger/Mark", of | {"amount": r.choice([60, 500]), "seq": 1, "read": r.random() < 0.5})
                if r.random() < 0.8:
                    more = {"amount": 90} if r.random() < 0.1 else {}
                    self.ask("Ledger/Commit", of | {"receipt": b64(new_id()), "pending": r.random() < 0.1} | more)
                else:
                    self.ask("Ledger/Fail", of | {"declined": r.random() < 0.4})
        self.ask("Ledger/Finish", {"attempt": attempt, "leaveUnfounded": True})
        self.ask("Ledger/Release", {"attempt": attempt})

    def settle(self):
        r = self.r
        for claim in self.ask("Ledger/GetTask", {"task": self.name}).get("open", []):
            outcomes = {
                "IN_DOUBT": ["EXISTS", "BARRED"],
                "FOUND": ["KEPT"],
                "CANCELLING": ["CANCELLED"] * 6 + ["KEPT"],
                "STRAY": ["CANCELLED"],
            }.get(claim["state"].removeprefix("CLAIM_STATE_"))
            if outcomes:
                finding = {"task": self.name, "token": claim["token"], "manual": True, "note": new_id()}
                finding["outcome"] = "OUTCOME_" + r.choice(outcomes)
                if finding["outcome"] == "OUTCOME_CANCELLED":
                    finding |= {"coversAmendments": True, "amount": r.choice([0, 0, 10])}
                self.ask("Ledger/Settle", {"findings": [finding]})

    def report(self):
        r = self.r
        if self.tokens:
            outcome = r.choice(["CONFIRMED", "CONFIRMED", "ENDED", "UNDO_FAILED"])
            report = {"task": self.name, "token": r.choice(self.tokens[-4:]), "outcome": "REPORT_" + outcome}
            if outcome == "CONFIRMED" and r.random() < 0.7:
                report["amount"] = r.choice([20, 100, 300])
                if r.random() < 0.7:
                    report["terms"] = terms(r.choice(["refund", "refund", "capture", "add"]), key=f"e{r.randrange(4)}")
            self.ask("Ledger/Report", report)

    def bring(self):
        if "accounts" in (call := self.some_call()):
            self.ask("Review/Import", call | {"task": self.name, "receipt": b64(new_id())})

    def live(self, cluster):
        self.at = cluster
        for _ in range(self.r.randint(1, 16)):
            self.r.choice([self.step] * 5 + [self.settle, self.report, self.report, self.bring])()

    def read(self, cluster):
        seen = {m: cluster.call("Ledger/" + m, {"task": self.name}) for m in ("ListEntries", "GetStanding", "GetTask")}
        seen["account"] = cluster.call("Review/GetAccount", {"name": f"card/{self.name}"})
        seen["slots"] = cluster.call("Review/GetSlots", {"kind": "lodging", "subject": self.name})
        return dict(leaves(seen))


def leaves(value, path=()):
    if isinstance(value, dict | list):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            if key not in ("why", "remedy", "searchOnly", "version", "partition"):
                yield from leaves(part, (*path, key))
    else:
        yield path, value


def story(lab):
    pool, trips, changed = ThreadPoolExecutor(12), [Trip(n) for n in range(TASKS)], []

    def read(cluster):
        time.sleep(3)
        return list(pool.map(lambda trip: trip.read(cluster), trips))

    def move(name, cluster, how):
        list(pool.map(lambda trip: trip.live(cluster), trips))
        before = read(cluster)
        cluster = how() or cluster
        kinds = collections.defaultdict(list)
        for trip, was, now in zip(trips, before, read(cluster), strict=True):
            if differing := {k: (was.get(k), now.get(k)) for k in was | now if was.get(k) != now.get(k)}:
                kinds[str(sorted({k[0] for k in differing}))].append((len(now), trip.name, differing))
        print(f"== {name}: { ({kind: len(cases) for kind, cases in kinds.items()}) }", flush=True)
        for cases in kinds.values():
            changed.append(name)
            for _, task, differing in sorted(cases)[:2]:
                print(task, str(differing)[:900], cluster.cli("task", "history", task).stdout[-3500:], sep="\n")
        return cluster

    new = lab.program
    lab.program = old = new if "--new" in sys.argv else earlier_release(lab)
    first = Cluster(lab, "a").init(9).shop()
    lab.program = new
    list(pool.map(lambda t: first.cli("account", "set", f"card/{t.name}", "--limit", 1500, "--currency", "usd"), trips))
    second = Cluster(lab, "b").stand_by(first)
    second.follow(first)
    try:
        if old != new:
            move("two nodes upgraded", first, lambda: first.roll(new, 0, 1))
            move("back to 0.7.0", first, lambda: first.roll(old, 0, 1))
        move("upgraded", first, lambda: first.roll(new) or (wait_for(lambda: first.level() == 6, "level 6") and None))
        move("switched", first, lambda: second.switch_from(first) and second)

        def restore():
            second.back_up()
            (third := second.lose_and_restore()).release()
            return third

        def salvage():
            third.kill()
            print(lab.run("salvage", "--to", lab.dir / "salvaged", *map(third.folder, range(3))).stdout)
            (fourth := Cluster(lab, "d").restore(lab.dir / "salvaged")).release()
            return fourth

        third = move("restored", second, restore)
        move("salvaged", third, salvage)
    finally:
        print(json.dumps({" ".join(k): n for k, n in sorted(ANSWERS.items())}))
        for log in lab.dir.glob("*.log"):
            if (at := (text := log.read_text()).find("panic")) >= 0 or (at := text.find("ERROR")) >= 0:
                print(log.name, text[at : at + 1500])
    return changed and f"answers changed: {changed}"


main(story)
