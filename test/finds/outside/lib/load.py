"""Random sales through the Stripe providers, while nodes are killed or frozen and workers are killed. A worker comes back in either SDK.

    python3 load.py SECONDS [SEED]

Replies are lost, refunds fail or are made by hand, and events come late, twice and out of order.
A trip is wrong if its books differ from the bank's and nothing is listed, or if one refund or addition was made twice."""

import json
import os
import random
import signal
import sys
import threading
import time
from collections import Counter

from cardbank import sign
from rig import CARD, Broken, Rig, Shop, call, until

END, SEED, counts = time.monotonic() + float(sys.argv[1]), sys.argv[2:], Counter()


def ask(shop, dice, **order):
    killer = threading.Timer(dice.random() * 0.04, shop.worker.kill)
    if "step" in order and dice.random() < 0.02:
        counts["workers killed"] += 1
        killer.start()
    try:
        return shop.ask(**order)
    except (Broken, OSError, ValueError):
        shop.worker.kill()
        shop.sdk = dice.choice(["python", "typescript"])
        shop.start()
        return {"error": "killed"}


def trip(shop, task, dice):
    bank, story, card = shop.bank, [], {"request": CARD | {"metadata": {"trip": task}}}
    amounts = iter(dice.sample(range(51, 140), 40))

    def payments():
        return [p for p in list(bank.payments.values()) if p["metadata"]["trip"] == task]

    def refunds():
        return [r for p in payments() for r in bank.refunds_of(p["id"])]

    def api(method):
        while True:
            try:
                return shop.rig.api(method, task=task)
            except OSError:
                time.sleep(0.3)

    def deliver(share):
        for event in dice.sample(bank.unsent, int(len(bank.unsent) * share)):
            body, signature = sign(event)
            answer = ask(shop, dice, body=body, signature=signature)
            story.append(f"{event['type']} {event['data']['object']['id']} {answer.get('error', '')[:10]}")
            if "ok" in answer and (share == 1 or dice.random() < 0.7):
                bank.unsent.remove(event)

    def step(*calls):
        name = f"step-{len(story)}"
        bank.faults = dice.choice([[]] * 8 + [["lost"], ["429"], ["lost", "429"]])[:]
        for _ in range(6):
            answer = ask(shop, dice, task=task, step=name, calls=calls, patience=2)
            if (
                not answer.get("error", "")
                .lower()
                .startswith(("killed", "busy", "unres", "parked", "fenced", "unavail"))
            ):
                break
            end_pending()
            deliver(1)
        story.append(
            f"{[(c['purpose'], c.get('amount'), c.get('if_differs')) for c in calls]} {answer.get('error', 'ok')[:60]}"
        )
        counts["steps"] += 1

    def end_pending():
        with bank.lock:
            for refund in refunds():
                if refund["status"] == "pending":
                    bank.end_refund(refund["id"], dice.choice(["succeeded"] * 5 + ["failed"]))
                    story.append(f"{refund['id']} {refund['status']}")

    def by_hand(what, *args):
        with bank.lock:
            story.append(f"by hand: {what} {args} {(getattr(bank, what)(*args) or [''])[0]}")

    if dice.random() < 0.5:
        step(call("book", 1000), call("charge", 1000, for_room=True, **card))
    else:
        step(call("hold", 1500, **card), call("book", 1000))
        if (how := dice.random()) < 0.4 and payments():
            by_hand(
                *(("capture", payments()[0]["id"], 1000) if how < 0.3 else ("cancel", payments()[0]["id"], "expired"))
            )
        if how > 0.2:
            step(call("capture", 1000, releases_rest=True, for_room=True))
    for n in range(dice.randrange(2, 7)):
        deliver(dice.choice([0, 0.5, 0.99, 1, 1]))
        bank.refunds_start_as = dice.choice(["succeeded"] * 7 + ["pending"])
        match dice.choice(["refund", "refund", "add", "add", "less", "change", "hand", "hand", "fail", "cancel"]):
            case "refund" | "add" as purpose:
                step(call(purpose, next(amounts), key=f"key-{n}"))
            case "less":
                step(call("add", -next(amounts), key=f"key-{n}"))
            case "change":
                step(
                    call("book", 2000 + 1000 * n, if_differs="keep_or_swap"),
                    call("charge", 2000 + 1000 * n, for_room=True, if_differs=dice.choice(["replace", "swap"]), **card),
                )
            case "hand" if payments():
                by_hand("refund", dice.choice(payments())["id"], dice.choice([next(amounts), next(amounts), None]))
            case "fail" if standing := [r for r in refunds() if r["status"] != "failed"]:
                by_hand("end_refund", dice.choice(standing)["id"], "failed")
            case "cancel":
                if effects := api("GetStanding").get("effects"):
                    step(*[call("cancel", token=effect["claim"]["token"]) for effect in effects])

    def both():
        entries = [e for e in api("ListEntries").get("entries", []) if e["provider"] == shop.task]
        paid = sum(p["amount_received"] for p in payments()) - sum(
            r["amount"] for r in refunds() if r["status"] != "failed"
        )
        return (paid, sum(p["amount_capturable"] for p in payments())), (
            sum(int(e.get("paid", 0)) for e in entries),
            sum(int(e.get("held", 0)) for e in entries),
        )

    for _ in range(3):
        end_pending()
        deliver(1)
    refused, bank.unsent = len(bank.unsent), []
    explained = until(lambda: len(set(both())) == 1 or api("GetTask").get("open"), 3)
    own = [r["amount"] for r in refunds() if "refund_token" in r["metadata"] and r["status"] != "failed"] + [
        p["amount"] for p in payments() if p["amount"] < 140
    ]
    verdict = (
        "twice"
        if len(set(own)) < len(own)
        else "wrong"
        if not explained
        else "equal"
        if len(set(both())) == 1
        else "unequal and listed"
    )
    counts[verdict] += 1
    counts["trips with events that are always refused"] += bool(refused)
    if verdict in ("twice", "wrong"):
        print(verdict, task, both(), refused, *story, sep="\n   ", flush=True)


def work(shop, n):
    for i in range(10**9):
        if time.monotonic() > END:
            return
        trip(shop, f"trip-{n}-{i}", random.Random(f"{SEED}-{n}-{i}"))


with Rig() as rig:
    rig.open()
    nodes = json.loads((rig.folder / "dev/cluster.json").read_text())["nodes"]
    threads = [threading.Thread(target=work, args=(Shop(rig, ["python", "typescript"][n % 2]), n)) for n in range(10)]
    for thread in threads:
        thread.start()
    while time.monotonic() < END:
        time.sleep(8)
        node, fault = random.choice(nodes), random.choice([signal.SIGKILL, signal.SIGSTOP])
        os.kill(node["pid"], fault)
        counts[f"nodes given {fault.name}"] += 1
        time.sleep(3)
        if fault == signal.SIGSTOP:
            os.kill(node["pid"], signal.SIGCONT)
        else:
            node["pid"] = rig.spawn(node["argv"]).pid
    for thread in threads:
        thread.join()
print(dict(counts))
sys.exit(bool(counts["twice"] or counts["wrong"]))
