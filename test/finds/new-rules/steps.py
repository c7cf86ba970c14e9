"""steps.py SEED TRIPS runs random Python steps that cancel, replace and need the effects that they were handed.

Each step runs with and without failed attempts, and must leave the same books at the shop.
With --sales each call is a step of its own, among refunds by hand and parts that fail, and the ledger must agree with
the shop or list something. --all prints every such trip, so that two releases can be compared.
--anew only prints, and its retries change or leave out one call."""

import json
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from copy import copy

from kit import Trip, il, main

SALES = "--sales" in sys.argv
PRICES = {"ritz": 300, "savoy": 450, "inn": 210}


def draw(rng):
    how = rng.choice(["refuse", "keep", "replace", "replace", "swap", "keep_or_swap", "replaces"])
    room, charge = ("room", rng.choice(list(PRICES)), how), ("charge", rng.choice("ab"), how, rng.choice("iit"))
    moves = [room, room, charge, charge, ("hold", how), ("capture",), ("release",), ("night", rng.choice("mn"))]
    moves += [("refund", rng.choice("xy"), rng.choice("it")), ("add", rng.choice([-40, 60]))]
    moves += [("cancel", "lodging"), ("cancel", "payment"), ("refund", "z", "i")]
    return rng.choice(moves + [("by hand", rng.choice([17, 33, 90])), ("fail", rng.randrange(9))] * 2 * SALES)


def make(trip, attempt, got, move):
    def call(kind, *args, how="refuse", **options):
        options |= {"if_differs": how} if how != "replaces" else {"replaces": got[kind]}
        got[kind] = trip.call(attempt, kind, *args, **options)

    match move:
        case "room", hotel, how:
            call("lodging", "book", hotel, PRICES[hotel], how=how)
        case "charge", card, how, by:
            need = got["lodging"] if by == "t" else il.Intent("lodging")
            call("payment", "charge", card, il.total, how=how, needs=[need])
        case "hold", how:
            call("payment", "hold", "", 900, how=how)
        case ("capture",):
            call("payment", "capture", "", il.total, needs=[il.Intent("lodging")])
        case ("release",):
            call("payment", "release", "", None)
        case "night", key:
            call("lodging", "add", "", 100, key=key)
        case "refund", key, by:
            call("payment", "refund", "", 17, key=key, **({"of": got["payment"]} if by == "t" else {}))
        case "add", amount:
            call("payment", "add", "", amount, key=str(amount))
        case "cancel", kind:
            attempt.cancel(got[kind].token)


def happen(trip, move):
    bank = trip.rig.shop
    if move[0] == "by hand":
        for sale in trip.rig.shop.standing(trip.task, "charge", "hold"):
            call = {"trip": trip.task, "purpose": "refund", "amount": move[1], "sale": sale["id"], "of": sale["token"]}
            if "id" in (receipt := bank.act(call | {"token": f"{trip.task}/{move[1]}"})):
                of = bank.calls[f"{trip.task}/{move[1]}"]["of"]
                trip.ledger.record(of, "refund", key=receipt["id"], amount=move[1], receipt=receipt)
    elif parts := [c for p in ("refund", "add", "capture") for c in bank.made(trip.task, p) if "failed" not in c]:
        part = parts[move[1] % len(parts)]
        sale, part["failed"] = bank.sales[part["sale"]], True
        sale["paid"] += part["amount"] * (1 if part["purpose"] == "refund" else -1)
        sale["held"] += part["amount"] * (part["purpose"] == "capture")
        if "of" in part:
            trip.ledger.record(part["of"], "refund", key=part["id"], amount=part["amount"], failed=True)
        else:
            trip.ledger.report(part["token"], "ended")


def outcome(work, *args):
    try:
        work(*args)
    except (il.LedgerError, KeyError) as error:
        return type(error).__name__


def scenario(rig):
    seed, shared = sys.argv[1], Trip(rig)

    def start(task):
        trip = copy(shared)
        trip.task = task
        return trip

    def work(trip, moves, got):
        return lambda attempt: [make(trip, attempt, got, move) for move in moves]

    def books(trip):
        with rig.shop.lock:
            return [(s["what"], s["paid"], s["stands"]) for s in rig.shop.sales.values() if s["trip"] == trip.task]

    def play(task, moves, split, cuts, anew=None):
        trip, got = start(task), {}
        trip.run("before", work(trip, moves[:split], got))
        for cut in cuts:
            outcome(trip.fail_after, "step", work(trip, moves[split:cut], dict(got)))
        return outcome(trip.run, "step", work(trip, (anew or moves)[split:], dict(got))), books(trip), trip.listed()

    def sell(n, moves):
        trip, got, told = start(f"sale-{n}"), {}, []
        for i, move in enumerate(moves):
            outside = move[0] in ("by hand", "fail")
            told.append(outcome(happen, trip, move) if outside else outcome(trip.run, str(i), work(trip, [move], got)))
        recorded, listed = sum(entry.paid for entry in trip.ledger.entries(trip.task)), trip.listed()
        agrees = recorded == sum(sale[1] for sale in books(trip))
        if not (agrees or listed) or "--all" in sys.argv:
            print(json.dumps([n, list(zip(moves, told, strict=True)), books(trip), recorded, listed]) + "\n", end="")
        return agrees or bool(listed)

    def judge(n):
        rng = random.Random(f"{seed}/{n}")
        moves = [("room", "ritz", "refuse"), ("charge", "a", "refuse", rng.choice("it"))]
        moves = moves if rng.random() < 0.7 else [moves[0], ("hold", "refuse"), ("capture",)]
        moves += [draw(rng) for _ in range(rng.randint(2, 8 if SALES else 4))]
        if SALES:
            return sell(n, moves)
        split, cuts = rng.randrange(3), [rng.randint(2, len(moves)), len(moves)][rng.randrange(2) :]
        if "--anew" in sys.argv:
            at = rng.randrange(split, len(moves))
            anew = [*moves[:at], *[draw(rng)][: rng.randrange(2)], *moves[at + 1 :]]
            print(json.dumps([n, moves, split, anew, play(f"anew-{n}", moves, split, cuts[-1:], anew)]) + "\n", end="")
            return None
        if (free := play(f"free-{n}", moves, split, []))[0]:
            return None
        if (retried := play(f"retried-{n}", moves, split, cuts)) != free:
            print(json.dumps([n, moves, split, cuts, free, retried]))
        return retried == free

    with ThreadPoolExecutor(8) as pool:
        right = [verdict for verdict in pool.map(judge, range(int(sys.argv[2]))) if verdict is not None]
    print(f"{len(right)} trips were judged")
    return not all(right) and f"{right.count(False)} ended wrongly"


main(scenario)
