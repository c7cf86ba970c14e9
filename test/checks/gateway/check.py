"""Holds the gateways' answers to the table in docs/gateway.md, and compares them with the shop's books."""

import collections
import copy
import itertools
import json
import math
from collections.abc import Iterator
from pathlib import Path

HANDED = "done", "repeated", "kept"
ASSUMED = "/alerts", "notify"
WITH_NO_CHECK = {"shop-assumed": "/alerts", "notices": "notify", "shop-unchecked": "/mails"}  # By provider
UNCLEAR = "before", "after", "hang up", "late"  # The shop's faults that leave a caller with no clear answer


def load(folder: Path) -> dict:
    record = dict(requests={}, made={}, listed=[], gateway=[], arrived=[], outages=[])
    with open(folder / "record.jsonl") as lines:
        for e in map(json.loads, lines):
            if e["k"] == "sent":
                record["requests"][e["attempt"]] = e | dict(outcome="broken", status=0, answer=None)
            elif e["k"] == "answer":
                record["requests"][e["attempt"]] |= e | dict(t=record["requests"][e["attempt"]]["t"], answered=e["t"])
            elif e["k"] == "made":
                record["made"][e["body"]["id"]] = e | dict(until=math.inf)
            elif e["k"] == "cancelled":
                record["made"][e["id"]]["until"] = e["t"]
            elif e["k"] == "listed":
                record["listed"] = e["claims"]
            elif e["k"] in ("gateway", "arrived"):
                record[e["k"]].append(e)
            elif e["k"] == "no_majority":
                record["outages"].append([e["t"], math.inf])
            elif e["k"] == "majority":
                record["outages"][-1][1] = e["t"]
    return record


def of_the_books(record: dict) -> Iterator[tuple]:
    slots, fitters = collections.defaultdict(list), collections.defaultdict(list)
    for effect in record["made"].values():
        slots[effect["job"], effect["route"]].append(effect)
        if effect["route"] == "/visits":
            fitters[effect["body"]["subject"], effect["body"]["day"]].append(effect)
    yield from (("made twice", *slot) for slot, effects in slots.items() if len(effects) > 1)  # Nobody sends Despite.
    asked = {r["route"] for r in record["requests"].values() if r["verb"] == "DELETE"}
    for number, effect in record["made"].items():
        if effect["until"] < math.inf and f"{effect['route']}/{number}" not in asked:
            yield "cancelled unasked", effect["job"], effect["route"]
    for visits in fitters.values():
        for earlier, later in itertools.pairwise(visits):
            if later["t"] < earlier["until"]:
                yield "two jobs have one fitter", later["job"], earlier["job"]


def of_a_request(r: dict, made: dict, sent: dict) -> Iterator[tuple]:
    outcome, own = r["outcome"], sent.get(r["attempt"], ())
    if len(own) > 1:
        yield "sent twice", r["job"], r["attempt"]
    if own and outcome in ("refused", "declined", "repeated", "kept"):
        yield f"it acted, and was told {outcome}", r["job"], r["attempt"]
    if outcome == "assumed" and r["route"] not in ASSUMED:
        yield "assumed without an order", r["job"], r["attempt"]
    if r["verb"] == "DELETE":
        if r["status"] == 204 and made[int(r["route"].rpartition("/")[2])]["until"] > r["answered"]:
            yield "told of a cancellation that was not made", r["job"], r["attempt"]
    elif outcome in HANDED:
        effect = made.get(r["answer"].get("id"))
        if not effect or effect["body"] != r["answer"] or (effect["job"], effect["route"]) != (r["job"], r["route"]):
            yield "told of an effect that is not its job's", r["job"], r["attempt"]
        elif effect["body"]["text"] != r["body"]["text"] and (outcome != "kept" or r["route"] != "/tickets"):
            yield "handed another request's answer", r["job"], r["attempt"]


def of_the_causes(record: dict) -> Iterator[tuple]:
    """Each effect needs an earlier request in the same words that was not told no."""
    may_act = collections.defaultdict(list)
    for r in record["requests"].values():
        if r["verb"] == "POST" and r["outcome"] not in ("refused", "declined", "repeated", "kept"):
            may_act[r["job"], r["route"], r["body"]["text"]].append(r["t"])
    for e in record["made"].values():
        if min(may_act[e["job"], e["route"], e["body"]["text"]], default=math.inf) > e["t"]:
            yield "made, though each request for it was told no", e["job"], e["route"]


def may_have_died_with_its_mark(r: dict, record: dict) -> bool:
    """Whether a request's start may be in the log while its gateway could no longer say that nothing was sent."""
    until = r.get("answered", math.inf)
    if any(a < r["t"] and until < b for a, b in record["outages"]):
        return False
    signals = [e for e in record["gateway"] if e["port"] == r["port"]]
    paused = any(r["t"] < e["t"] < until for e in signals if e["signal"] == "SIGSTOP")
    killed = any(r["t"] - 1 < e["t"] < until + 60 for e in signals if e["signal"] != "SIGSTOP")
    return paused or (killed and r["outcome"] in ("broken", "unknown"))


def of_the_doubts(record: dict) -> Iterator[tuple]:
    """A call is assumed only if it left and got no clear answer, and waits for a person only if it left. Or its gateway died."""
    faults, requests = collections.defaultdict(set), collections.defaultdict(list)
    for e in record["arrived"]:
        faults[e["job"], e["route"]].add(e["fault"])
    for r in record["requests"].values():
        requests[r["job"], r["route"]].append(r)
    made = {(e["job"], e["route"]) for e in record["made"].values()}
    listed = {(job, WITH_NO_CHECK.get(provider)) for job, provider in record["listed"]}
    for slot, tries in requests.items():
        if slot in made or faults[slot] & set(UNCLEAR) or any(may_have_died_with_its_mark(r, record) for r in tries):
            continue
        if any(r["outcome"] == "assumed" for r in tries):
            yield "assumed, though it never left or was turned away", *slot
        if slot in listed and not faults[slot]:
            yield "left to a person, though it never left", *slot


def of_the_end(record: dict) -> Iterator[tuple]:
    """A job that is not listed gets a definite answer, which names what stands."""
    last = {(r["job"], r["route"]): r for r in record["requests"].values() if r["last"]}
    for effect in record["made"].values():
        r = last.get((effect["job"], effect["route"]))
        if r and effect["until"] < r["t"] and r["outcome"] in HANDED:
            yield "handed a cancelled effect", r["job"], r["attempt"]
        if r and effect["until"] == math.inf and effect["t"] < r["t"]:
            told = r["answer"] if r["outcome"] in HANDED else (r["answer"] or {}).get("stands")
            refused_as_another = r["status"] == 409 and r["body"]["text"] != effect["body"]["text"]
            has_no_record = r["route"] == "/refunds" or (r["route"] in ASSUMED and told is None)
            if told != effect["body"] and r["outcome"] != "assumed" and not (refused_as_another and has_no_record):
                yield "an effect stands, and its job is not told", r["job"], r["attempt"]


def complaints(record: dict) -> list[tuple]:
    sent = collections.defaultdict(list)
    for effect in record["made"].values():
        sent[effect["attempt"]].append(effect)
    found = [*of_the_books(record), *of_the_causes(record), *of_the_doubts(record), *of_the_end(record)]
    found += [c for r in record["requests"].values() for c in of_a_request(r, record["made"], sent)]
    return found + [("a gateway exited by itself", e["exited"]) for e in record["gateway"] if e["exited"] is not None]


def forgeries(record: dict) -> Iterator[tuple[str, dict]]:
    """Each complaint, and a record that must bring it."""
    done = next(r for r in record["requests"].values() if r["outcome"] == "done" and r["route"] == "/payouts")
    key, number = done["attempt"], done["answer"]["id"]
    visit = next(e for e in record["made"].values() if e["route"] == "/visits" and e["until"] == math.inf)
    stands = next(r for r in record["requests"].values() if r["last"] and r["outcome"] == "repeated")["attempt"]
    unsent = done | dict(job="unsent", outcome="refused")
    for complaint, forge in {
        "cancelled unasked": lambda f: f["made"][number].update(until=0),
        "assumed, though it never left or was turned away": lambda f: f["requests"].update(
            unsent=unsent | dict(route="/alerts", outcome="assumed", attempt="unsent")
        ),
        "left to a person, though it never left": lambda f: (
            f["requests"].update(unsent=unsent | dict(route="/mails", attempt="unsent")),
            f["listed"].append(("unsent", "shop-unchecked")),
        ),
        "made twice": lambda f: f["made"].update({0: f["made"][number] | {"attempt": None}}),
        "two jobs have one fitter": lambda f: f["made"].update({0: visit | {"job": "other"}}),
        "told of an effect that is not its job's": lambda f: f["made"].pop(number),
        "made, though each request for it was told no": lambda f: f["made"][number].update(t=0),
        "it acted, and was told refused": lambda f: f["requests"][key].update(outcome="refused"),
        "handed another request's answer": lambda f: f["requests"][key]["body"].update(text=2),
        "an effect stands, and its job is not told": lambda f: f["requests"][stands].update(outcome="declined"),
    }.items():
        forge(forged := copy.deepcopy(record))
        yield complaint, forged


def main(folder: Path) -> int:
    record = load(folder)
    requests = record["requests"].values()
    errors = (r["answer"].get("error") if r["outcome"] == "refused" and r["answer"] else "" for r in requests)
    print(dict(collections.Counter(f"{r['outcome']} {e}".strip() for r, e in zip(requests, errors, strict=True))))
    print("effects:", dict(collections.Counter(e["route"] for e in record["made"].values())))
    print(len(record["made"]), "effects;", len(dict(record["listed"])), "jobs are listed")
    print("gateways:", dict(collections.Counter(e["signal"] for e in record["gateway"])))
    found = complaints(record)
    print("complaints:", dict(collections.Counter(complaint[0] for complaint in found)))
    for complaint in found[:20]:
        print("BROKEN:", *complaint)
    missed = [kind for kind, forged in forgeries(record) if kind not in [c[0] for c in complaints(forged)]]
    print(len(found), "complaints; forgeries that were missed:", missed)
    return int(bool(found or missed))


def show(folder: Path, job: str) -> None:
    record = load(folder)
    for e in sorted([*record["requests"].values(), *record["made"].values(), *record["arrived"]], key=lambda e: e["t"]):
        if e["job"] == job:
            print(json.dumps(e))
