#!/usr/bin/env python3
"""Random trips run twice. A protected worker makes one copy. In the other an observer tries each step first, and may
lose a request or a reply, or stop early. A protected worker then retries the step.

Right: the providers' books are the same for both, the ledger's totals are too, and nothing is left listed. The only
help from a person is to bar a listed call that the provider never got. $SEED picks other trips."""

import os
import random
from collections import Counter

from lib.rig import CONTROL, SDKS, check, in_each, main, until
from lib.shop import FOLLOW_UPS, ROOM, book, card

TRIPS = 40
STAY = ROOM | {"span": [1, 4]}


def plan(dice):
    """Its steps, each a list of calls."""
    needs = dice.choice([[ROOM], [ROOM | {"subject": guest} for guest in ("ann", "bob")]])

    def payment():
        if dice.random() < 0.5:
            return [card("charge", "total", needs=needs)]
        key = dice.choice([{}, {"key": "all"}])
        rest = [card("release")] * dice.randrange(2)
        return [card("hold", 900), card("capture", "total", needs=needs, **key), *rest]

    def refunds(*keys):
        return [[card("refund", dice.randrange(11, 40), key=key)] for key in keys if dice.random() < 0.6]

    steps = [[book("Harbour", 300, STAY, if_differs="keep_or_swap"), *payment()], *refunds("a", "b")]
    if dice.random() < 0.5:
        night = book("night 4", 100, ROOM | {"span": [1, 5]}, purpose="add", key="night", of="the stay")
        steps.append([night, card("add", 100, key="night", needs=needs)])
    else:
        hold = card("hold", 800, needs=needs, if_differs="replace")
        steps += [[book("Station", 450, STAY, if_differs="swap"), hold], [card("capture", "total", needs=needs)]]
    return steps + refunds("c")


def can_observe(sdk, calls):
    changes = any(call.get("if_differs") in ("swap", "replace") for call in calls)
    return not CONTROL and not changes and not (sdk == "go" and any(call["purpose"] in FOLLOW_UPS for call in calls))


def books(rig, trip):
    moves = Counter((c["purpose"], c["amount"]) for c in list(rig.shop.calls.values()) if c["trip"] == trip)
    standing = rig.api.call("Ledger/GetStanding", task=trip)
    return sorted(moves.items()), standing.totals, sorted(str(e["claim"]["intent"]) for e in standing.effects or [])


def bar_what_never_came(rig, trip):
    for claim in rig.listed(trip):
        if claim["state"] == "IN_DOUBT" and claim["token"] not in rig.shop.calls:
            finding = {
                "task": trip,
                "token": claim["token"],
                "outcome": "BARRED",
                "manual": True,
                "note": "none",
            }
            rig.api.call("Ledger/Settle", findings=[finding])


def scenario(rig, sdk):
    dice, protected = random.Random(f"{os.environ.get('SEED')} {sdk}"), rig.worker(sdk)
    plans, wrong = {f"{sdk}-{n}": plan(dice) for n in range(TRIPS)}, {}

    def run_all(worker, step, jobs):
        def start(trip, calls):
            named = [c | {"of": rig.shop.made(trip, "book")[0]["token"]} if "of" in c else c for c in calls]
            return worker.start(trip, f"step-{step}", *named, patience=20)

        started = {trip: start(trip, calls) for trip, calls in jobs.items()}
        return {trip: answer for trip, n in started.items() if not (answer := worker.answer(n))["ok"]}

    for step in range(max(map(len, plans.values()))):
        jobs = {trip: steps[step] for trip, steps in plans.items() if step < len(steps) and trip not in wrong}
        failed = run_all(protected, step, {f"twin-{trip}": calls for trip, calls in jobs.items()})
        check(not failed, f"a twin failed: {failed}")

        tried = {trip: calls[: dice.randint(1, len(calls))] for trip, calls in jobs.items()}
        tried = {trip: calls for trip, calls in tried.items() if can_observe(sdk, calls)}
        faults = {
            (trip, calls[-1]["provider"], calls[-1]["purpose"]): dice.randrange(4) for trip, calls in tried.items()
        }
        rig.shop.loses_request = lambda c, faults=faults: faults.get((c["trip"], provider_of(c), c["purpose"])) == 0
        rig.shop.loses_reply = lambda c, faults=faults: faults.get((c["trip"], provider_of(c), c["purpose"])) == 1
        run_all(observer := rig.worker(sdk, observing=True), step, tried)
        observer.stop()
        faults.clear()

        for trip in tried:
            bar_what_never_came(rig, trip)
        wrong |= {trip: answer["error"] for trip, answer in run_all(protected, step, jobs).items()}
        for trip in jobs.keys() - wrong.keys():
            if (own := books(rig, trip)) != (twin := books(rig, f"twin-{trip}")):
                wrong[trip] = f"after step {step} it has {own}, and its twin {twin}"
    for trip in plans.keys() - wrong.keys():
        if not until(lambda trip=trip: not rig.listed(trip), 1):
            wrong[trip] = f"it lists {rig.listed(trip)}"
    for trip, what in wrong.items():
        print(f"  {trip}: {what}")
    return wrong and f"{len(wrong)} of {TRIPS} trips differ from their twins"


def provider_of(call):
    return "hotel" if call["what"] else "bank"


main(in_each(SDKS, scenario))
