"""Sends random requests, findings and reports about money, true or not. No node may die, a budget must agree with the entries and with
the task's account, and every read must be the same after all nodes have been killed.

    python3 lib/wild.py SECONDS"""

import collections
import json
import random
import sys
import threading
import time
import traceback

from rig import Msg, Refused, Task, b64, intent, main, new_id

counts, wrong, BANK = collections.Counter(), [], Msg(name="bank")
AMOUNTS = [0, 10, 20, 50, 100, 100, 300, 300, 500]


def complain(kind, text, trip):
    counts["WRONG " + kind] += 1
    wrong.append((len(trip.log), kind, text, list(trip.log)))


class Wild(Task):
    def __init__(self, cluster):
        super().__init__(cluster, "wild-" + new_id())
        self.log, self.tokens, self.steps, self.names, self.sound = [], [], {}, 0, True
        cluster.account(self.name, 10**9)
        cluster.call("SetTask", task=self.name, budgets={"all": 10**9}, gate=random.choice(["GATE_TASK", "GATE_STEP"]))

    def send(self, method, **fields):
        shown = {
            k: v
            for k, v in fields.items()
            if k not in ("task", "claimId", "provider", "request", "accounts", "budget", "attemptId", "receipt", "note")
            and v not in (None, False, [])
        }
        self.log.append(f"{method} {json.dumps(shown)}".replace(f'"task": "{self.name}", ', "").replace('"', ""))
        try:
            answer = self.cluster.call(method, **fields)
        except Refused as refusal:
            counts[refusal.why] += 1
            self.log[-1] += " -> " + str(refusal)[:80]
            if not refusal.why.isupper() and refusal.why not in ("invalid_argument", "not_found"):
                complain("code", str(refusal), self)
                raise
            if refusal.why != "UNRESOLVED" and method != "Commit":
                self.log.pop()
            return Msg()
        counts[method] += 1
        for claim in [answer.claim, *(c.claim or c for c in answer.claims)]:
            if claim.token:
                self.log[-1] += f" -> {claim.token} {claim.state[12:]} {claim.amount}"
                self.tokens += [claim.token] * (claim.token not in self.tokens)
        return answer

    def token(self):
        return random.choice(self.tokens[-random.choice([1, 2, 4, 100]) :] or ["A" * 20])

    def slot(self):
        return random.choice(
            [intent("payment", self.name, random.choice([(1, 5), (1, 5), (1, 5), (1, 3), (3, 5)]))] * 2
            + [intent("lodging", self.name, random.choice([(1, 3), (3, 5)]))]
        )

    def request(self, attempt):
        slot, purpose = (
            self.slot(),
            random.choice(
                [
                    "UNSPECIFIED",
                    "CHARGE",
                    "CHARGE",
                    "HOLD",
                    "HOLD",
                    "CAPTURE",
                    "CAPTURE",
                    "CAPTURE",
                    "RELEASE",
                    "ADD",
                    "ADD",
                    "REFUND",
                    "REFUND",
                    "REFUND",
                ]
            ),
        )
        purpose = "BOOK" if slot["kind"] == "lodging" and purpose in ("CHARGE", "HOLD", "CAPTURE") else purpose
        terms = {"purpose": "PURPOSE_" + purpose, "currency": "usd"} | ({"net": True} if random.random() < 0.1 else {})
        r = {
            "attempt": attempt,
            "claimId": new_id(),
            "intent": slot,
            "provider": "bank",
            "amount": random.choice(AMOUNTS),
            "terms": terms,
            "request": b64(random.randrange(2)),
            "budget": "all",
            "accounts": [self.name],
            "exclusive": True,
            "amountIsZero": True,
            "ifDiffers": random.randrange(6),
            "cancelOnLoss": random.random() < 0.2,
        }
        if slot["kind"] == "payment" and random.random() < 0.4:
            r["needs"] = [random.choice([{"intent": intent("lodging")}] * 3 + [{"token": self.token()}])]
        if purpose in ("CAPTURE", "RELEASE", "ADD", "REFUND"):
            terms |= {"key": f"k{random.randrange(4)}"} | ({"of": self.token()} if random.random() < 0.3 else {})
            terms |= {"releasesRest": True} if purpose in ("CAPTURE", "ADD") and random.random() < 0.2 else {}
            r["amount"] *= 0 if purpose == "RELEASE" else -1 if purpose == "ADD" and random.random() < 0.3 else 1
        elif random.random() < (0.7 if purpose == "UNSPECIFIED" else 0.25):
            r["follows"] = {"token": self.token(), "how": 3 if purpose == "UNSPECIFIED" else random.choice([1, 2])}
        return r

    def settle(self, token, outcome, **more):
        how = (
            {"manual": True, "note": new_id()[:3]} if random.random() < 0.3 or "corrects" in more else {"choreId": "1"}
        )
        self.send(
            "Settle", findings=[{"task": self.name, "token": token, "outcome": "OUTCOME_" + outcome} | how | more]
        )

    def move(self):
        pick, some = random.random(), lambda share: random.choice(AMOUNTS) if random.random() < share else None
        if pick < 0.06 or not self.steps:
            self.names += random.random() < 0.7
            if attempt := self.send(
                "Begin", task=self.name, step=f"s{self.names}", attemptId=new_id(), leaseMs=3_600_000, takeover=True
            ).attempt:
                self.steps[attempt.step] = attempt
            return
        attempt = random.choice(list(self.steps.values())[-2:])
        if pick < 0.6:
            answer = self.send("Claim", **self.request(attempt))
            if answer.granted and random.random() < 0.1:
                self.send("Mark", attempt=attempt, token=answer.claim.token, amount=some(1))
            if answer.granted and random.random() < 0.8:
                self.send(
                    "Commit",
                    attempt=attempt,
                    token=answer.claim.token,
                    receipt=b64({"id": f"x{random.randrange(9)}"}),
                    amount=some(0.05),
                    pending=random.random() < 0.1,
                )
            elif answer.granted and random.random() < 0.7:
                self.send("Fail", attempt=attempt, token=answer.claim.token, declined=random.random() < 0.4)
        elif pick < 0.64:
            self.send("Resolve", attempt=attempt, token=self.token(), resolution=random.choice([1, 2]))
        elif pick < 0.67:
            self.send(random.choice(["Finish", "Finish", "Release"]), attempt=attempt)
            self.send("Release", attempt=self.steps.pop(attempt.step))
        elif pick < 0.73:
            outcome = random.choice([1, 2, 3])
            self.send("Report", task=self.name, token=self.token(), outcome=outcome, amount=some(0.5 * (outcome == 1)))
        elif pick < 0.77:
            purpose = random.choice([4, 5, 6, 7, 7])
            self.send(
                "Report",
                task=self.name,
                token=self.token(),
                outcome=random.choice([1, 1, 2]),
                amount=some(purpose != 5),
                terms={"purpose": purpose, "key": f"x{random.randrange(9)}"},
            )
        elif pick < 0.8:
            outcome = random.choice(["EXISTS", "BARRED", "CANCELLED", "KEPT", "ENDED"])
            self.settle(self.token(), outcome, amount=some(0.4 * (outcome in ("EXISTS", "CANCELLED"))))
        elif pick < 0.81:
            if standing := self.standing():
                claim = random.choice(standing)
                part = random.choice([claim, *claim.amended])
                self.settle(part.token, "EXISTS", corrects=part.get("receipt", ""), amount=some(1))
        elif pick < 0.83:
            calls = [
                random.choice(
                    [{"claim": self.request(attempt), "unpriced": random.random() < 0.2}] * 4
                    + [{"cancel": self.token()}, {"keep": self.token()}]
                )
                for _ in range(random.randint(1, 3))
            ]
            self.send("CheckTurn", attempt=attempt, calls=calls)
        elif pick < 0.84:
            self.send(
                "Claim",
                **self.request(attempt),
                dry={
                    "cancelled": [self.token()] * random.randrange(2),
                    "beside": [{"intent": self.slot(), "budget": "all", "amount": 10}] * random.randrange(2),
                },
            )
        elif pick < 0.85:
            r = self.request(attempt)
            self.send(
                "Import",
                task=self.name,
                step="i" + new_id()[:3],
                receipt=b64(new_id()),
                note="found",
                **{
                    k: r.get(k)
                    for k in [
                        "intent",
                        "provider",
                        "amount",
                        "terms",
                        "budget",
                        "accounts",
                        "exclusive",
                        "needs",
                        "follows",
                    ]
                },
            )
        else:
            for claim in self.cluster.call("GetTask", task=self.name).open[:6] if self.listed() else []:
                self.mend(claim, attempt)

    def mend(self, claim, attempt):
        match claim.state[12:]:
            case "CLAIMED":
                self.send(
                    "Commit", attempt={"task": self.name, "step": claim.step, "epoch": claim.epoch}, token=claim.token
                )
            case "IN_DOUBT":
                self.settle(claim.token, random.choice(["EXISTS", "BARRED"]))
            case "FOUND":
                self.send("Resolve", attempt=attempt, token=claim.token, resolution=1)
            case "CANCELLING" | "STRAY" | "DUPLICATE":
                self.settle(claim.token, "CANCELLED", amount=random.choice([0, 7]), coversAmendments=True)

    def reads(self):
        return self.cluster.call("GetTask", task=self.name), self.entries(), self.standing()

    def run(self):
        for n in range(random.choice([25, 25, 25, 60, 60, 600])):
            self.move()
            if n % 5 == 4 and self.sound:
                self.check()
        self.send("CloseTask", task=self.name, cancel=random.random() < 0.3, note="over")
        self.sound and self.check()

    def check(self):
        task = self.cluster.call("GetTask", task=self.name)
        if not self.cluster.call("GetStanding", task=self.name).uncommitted:
            counts["compared"] += 1
            if (task.budgets[0].spent, task.budgets[0].reserved) != (
                total := sum(e.paid + e.held for e in self.entries()),
                0,
            ):
                if task != self.cluster.call("GetTask", task=self.name):  # A close goes on by itself.
                    return self.check()
                self.sound = False
                complain("budget", f"{task.budgets[0]} against entries of {total}; {self.listed()}", self)


def case(cluster):
    cluster.call("SetProvider", name="bank")
    trips, end = [], time.monotonic() + int(sys.argv[1])

    def loop():
        while time.monotonic() < end and all(map(cluster.running, cluster.nodes)):
            try:
                (trip := Wild(cluster)).run()
                trips.append(trip)
            except Exception:
                complain("rig", traceback.format_exc(), trip)

    threads = [threading.Thread(target=loop) for _ in range(12)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    if dead := [node["name"] for node in cluster.nodes if not cluster.running(node)]:
        logs = "".join(path.read_text(errors="replace") for path in cluster.folder.rglob("*log") if path.is_file())
        print(logs[max(logs.find("panic"), 0) :][:4000])
    else:
        time.sleep(10)
        for trip in trips:
            trip.last = trip.reads()
        for node in cluster.nodes:
            cluster.kill(node)
        for node in cluster.nodes:
            cluster.restart(node)
        time.sleep(5)
        for trip in trips:
            if (now := trip.reads()) != trip.last:
                complain("changed", f"{trip.last}\n{now}", trip)
            if (used := cluster.call("GetAccount", name=trip.name).account.used) != now[0].budgets[0].spent + now[
                0
            ].budgets[0].reserved:
                complain("account", f"{used} against {now[0].budgets[0]}", trip)
    for kind in {w[1] for w in wrong}:
        for _, _, text, log in sorted(w for w in wrong if w[1] == kind)[:3]:
            print("WRONG", kind, text[:3000], *log[-40:], sep="\n    ")
    print(len(trips), "tasks", dict(sorted(counts.items())))
    return [f"{name} has died" for name in dead] + sorted({w[1] for w in wrong})


if __name__ == "__main__":
    main(case)
