"""statements.py SEED COUNT [--held]: makes up sales' stories, tells the ledger the start of each, and applies a true
statement of them all. Where every line was put right, the entries must add up to the story, and a second run must
find no difference."""

import csv
import json
import random
import sys

from lib.rig import Site, main, terms, together

SEED, COUNT, HELD = int(sys.argv[1]), int(sys.argv[2]), "--held" in sys.argv
COLUMNS = ["token", "id", "purpose", "of", "key", "amount", "currency", "status", "task", "step", "kind"]


def make_up(task):
    """A story's calls, and what is paid and held at its end."""
    dice = random.Random(f"{SEED}/{task}")
    calls = [{"purpose": dice.choice(["charge", "hold"]), "amount": 500}]
    paid, held = (500, 0) if calls[0]["purpose"] == "charge" else (0, 500)
    for i in range(dice.randrange(3)):
        options = [("capture", held * 3 // 5), ("release", held)] if held else []
        options += [("refund", paid // 5 + i), ("add", 70 + i), ("add", -30 - i)] if paid > 99 else []
        if not options:
            break
        purpose, amount = dice.choice(options)
        failed = purpose != "release" and dice.random() < 0.15
        calls.append({"purpose": purpose, "amount": amount, "key": f"k{i}", "status": "failed" if failed else "paid"})
        if not failed:
            paid += {"refund": -amount, "release": 0}.get(purpose, amount)
            held -= amount if purpose in ("capture", "release") else 0
    if paid and dice.random() < 0.5:
        fee = dice.choice([0, 25])
        calls.append({"purpose": "cancel", "amount": paid - fee})
        paid, held, calls[0]["status"] = fee, 0, dice.choice(["paid", "paid", "cancelled"])
    for i, call in enumerate(calls):
        call.update(id=f"{task}_{i}", of=f"{task}_0" if i else "", task=task, step=f"s{i}", kind="payment")
        call.update(currency="usd", status=call.get("status", "paid"))
    return {"task": task, "calls": calls, "due": (paid, held), "dice": dice}


def tell(site, story):
    task, dice, client = story["task"], story["dice"], site.client
    known = story["calls"][: dice.randrange(len(story["calls"]) + 1)]
    for call in known:
        if call["purpose"] == "cancel":
            call["known"] = "cancelling"
            client.call("Review/CloseTask", task=task, cancel=True, note="ill")
            return
        ways = ["final", "doubt", "pending", "found"]
        way = call["known"] = dice.choice(ways) if call is known[-1] else "final"
        stated = terms(call["purpose"], key=call.get("key"))
        amount = 0 if call["purpose"] == "release" else call["amount"]
        if way in ("doubt", "pending") and amount and call["status"] == "paid" and dice.random() < 0.3:
            amount, call["known"] = amount - 7, way + " for less"
        attempt, call["token"] = site.claim(task, call["step"], amount=amount, terms=stated)
        receipt = json.dumps(call["id"]).encode()
        if way in ("final", "pending"):
            client.call("Commit", attempt=attempt, token=call["token"], receipt=receipt, pending=way == "pending")
            client.answer("Finish", attempt=attempt)
        else:
            client.call("Release", attempt=attempt)
        if way == "found":
            client.settle(task, call["token"], "EXISTS", receipt=receipt)
        if call["status"] == "failed":
            return


def scenario(binary):
    site, stories = Site(binary).open(), [make_up(f"t{i}") for i in range(COUNT)]
    together(lambda story: tell(site, story), stories, 4)
    if HELD:
        site.back_up()
        site = site.lose_and_restore()
    lines = [call for story in stories for call in story["calls"]]
    statement, out = site.folder / "statement.csv", site.folder / "out.csv"
    with statement.open("w", newline="") as file:
        writer = csv.DictWriter(file, COLUMNS, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(lines)

    def left(*flags):
        site.tool("reconcile", "--provider", "bank", "--file", statement, "--out", out, "--receipts", "string", *flags)
        rows = [row for row in csv.DictReader(out.read_text().splitlines()) if row["outcome"] != "done"]
        return {row["task"] or lines[int(row["line"]) - 2]["task"]: f"{row['why']} {row['outcome']}" for row in rows}

    refused, again, wrong = left("--apply"), left(), 0
    for story in sorted(stories, key=lambda story: len(story["calls"])):
        task, fields = story["task"], ("purpose", "amount", "status", "known")
        words = "; ".join(" ".join(str(call.get(field, "")) for field in fields) for call in story["calls"])
        if task in refused and task in again:
            print("left:", words, "=>", refused[task])
            continue
        entries = site.client.call("ListEntries", task=task).entries or []
        has = tuple(sum(int(entry.get(field, 0)) for entry in entries) for field in ("paid", "held"))
        states = [claim.state for claim in site.client.call("GetTask", task=task).open]
        if task in again or (has != story["due"] and "FOUND" not in states):
            wrong += 1
            print("wrong:", words, "=>", has, "for", story["due"], states, again.get(task, ""))
    return wrong and f"{wrong} of {COUNT} sales were said to be put right, and are not"


main(scenario)
