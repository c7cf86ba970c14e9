#!/usr/bin/env python3
"""Usage: load.py [SECONDS [SEED]] [--switch | --tls]

Workers of the three SDKs retry each other's trips at all three kinds of provider, and Python reads the feed.
Meanwhile nodes are killed, paused and cut off, workers are killed and paused, and the shop loses requests and replies.
The checker compares every answer with the shop's books. The control has no faults.
--switch also moves to a standby twice. --tls uses certificates and keys, and cuts no links."""

import itertools
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.rig import CONTROL, SDKS, check, lab, main, until
from lib.shop import FLIGHT, ROOM, book, card
from lib.worker import connect

import intentledger as il

GIVEN = [int(word) for word in sys.argv[1:] if word.isdigit()]
SECONDS, SEED = GIVEN + [120, 1][len(GIVEN) :]
REFUND, TLS = 20, "--tls" in sys.argv


class Feed:
    def __init__(self):
        self.ledger, self.cursor, self.paid = il.Ledger(), "", defaultdict(dict)

    def read(self):
        """Reads one page, and says whether it has caught up."""
        with suppress(il.Unavailable):
            page = self.ledger.feed(self.cursor)
            for event in page.events:
                if event.entry and event.intent_kind == "payment":
                    self.paid[event.task][event.id] = event.entry.paid
            self.cursor = page.cursor
            return page.caught_up


def calls_of(step, dice):
    """Each attempt chooses anew."""
    price, needs = dice.randrange(100, 500), [ROOM, FLIGHT]
    room = book(f"{step}-{price}", price, if_differs="keep_or_swap")
    if step == "book":
        flight = book(f"flight-{price}", price + 7, FLIGHT, if_differs="keep_or_swap")
        return [card("hold", 2000), room, flight, card("capture", "total", needs=needs, releases_rest=True)]
    if step == "change":
        return [room, card("charge", "total", needs=needs, if_differs="replace")]
    return [card("refund", REFUND, key="return-1")]


def deliver(workers, trip, step, dice, errors):
    """Sometimes two workers get the job at once. Returns the results that they gave."""
    for _ in range(40):
        options = {"lease": 1, "patience": 15, "takeover": dice.random() < 0.3}
        chosen = dice.sample(list(workers.values()), dice.choice((1, 1, 2)))
        jobs = [(worker, worker.start(trip, step, *calls_of(step, dice), **options)) for worker in chosen]
        answers = [worker.answer(job) or {"ok": False, "error": "no answer"} for worker, job in jobs]
        errors.update(answer["error"][:14] for answer in answers if not answer["ok"])
        if results := [answer["result"] for answer in answers if answer["ok"]]:
            return results
        time.sleep(0.2)
    print(f"{trip}/{step}: {answers}")
    return []


def complaints(rig, ledger, feed, trip, results):
    shop = rig.shop
    booked, ids = shop.standing(trip, "book"), {c["id"] for c in list(shop.calls.values()) if c["trip"] == trip}
    for step, given in results.items():
        if not given or any(result != given[0] for result in given):
            yield f"{step} has the results {given}"
        elif any(receipt["id"] not in ids for receipt in given[0]):
            yield f"{step} has a receipt that the shop never gave"
    if results["chat-1"][:1] != results["chat-2"][:1] or len(shop.made(trip, "refund")) != 1:
        yield "the refund was not made exactly once"
    if sorted(sale["what"].split("-")[0] for sale in booked) != ["change", "flight"]:
        yield f"these stand: {booked}"
    due, standing = sum(sale["paid"] for sale in booked) - REFUND, ledger.standing(trip)
    entered = sum(entry.paid for entry in ledger.entries(trip) if entry.kind == "payment")
    if not due == shop.paid(trip) == standing.totals.get("payment") == entered:
        yield f"{due} is due and {shop.paid(trip)} paid; the ledger has {standing.totals}, and entries of {entered}"
    if (fed := sum(feed.paid[trip].values())) != entered:
        yield f"the feed has {fed} of {entered}"
    if not until(lambda: not rig.listed(trip), 10):
        yield f"listed: {rig.listed(trip)}"


def strike(rig, workers, dice):
    cluster, sdk = rig.cluster, dice.choice(SDKS)
    nodes = dice.sample(cluster.nodes, dice.choice((1, 1, 1, 2, 3)))
    fault = dice.choice(("kill node", "pause node", "cut", "kill worker", "kill worker", "pause worker"))
    paused = {"pause node": [cluster.processes[n.name] for n in nodes], "pause worker": [workers[sdk].process]}
    for process in paused.get(fault, ()):
        process.send_signal(signal.SIGSTOP)
    if fault == "kill node":
        cluster.kill(*nodes)
    elif fault == "kill worker":
        workers[sdk].process.kill()
        workers[sdk] = rig.worker(sdk)
    elif fault == "cut" and not TLS:
        for other in cluster.nodes:
            cluster.links.set(nodes[0], other, dice.choice((lab.DROP, lab.HOLD)))
            cluster.links.set(other, nodes[0], dice.choice((lab.DROP, lab.HOLD, lab.OPEN)))
    time.sleep(dice.uniform(0.5, 3))
    for process in paused.get(fault, ()):
        process.send_signal(signal.SIGCONT)
    if fault == "kill node":
        cluster.start(*nodes)
    if not TLS:
        cluster.links.heal()
    return fault


def scenario(rig):
    rig.stderr = subprocess.DEVNULL
    check(rig.cluster.cli("feed", "--keep", "3d", "--addr", rig.addr)[0] == 0, "the feed was not turned on")
    workers, dice, end = {sdk: rig.worker(sdk) for sdk in SDKS}, random.Random(SEED), time.monotonic() + SECONDS
    rig.shop.loses_request = rig.shop.loses_reply = lambda _: not CONTROL and random.random() < 0.02
    record, numbers, errors, faults = {}, itertools.count(), Counter(), Counter()

    def travel():
        while time.monotonic() < end:
            own = random.Random(trip := f"trip-{SEED}-{next(numbers)}")
            steps = ["book", "chat-1", *own.sample(["change", "chat-2"], 2)]
            record[trip] = {step: deliver(workers, trip, step, own, errors) for step in steps}

    def follow():
        while time.monotonic() < end:
            feed.read()

    feed, switches = Feed(), [end - SECONDS * share for share in (0.35, 0.7) if "--switch" in sys.argv]
    with ThreadPoolExecutor(25) as pool:
        travellers = [pool.submit(work) for work in [follow, *[travel] * 24]]
        while time.monotonic() < end and not CONTROL:
            if switches and time.monotonic() > switches[-1]:
                switches.pop()
                rig.cluster.await_whole()
                first = rig.switch()
                time.sleep(3)
                first.stop()
                faults["switch"] += 1
            faults[strike(rig, workers, dice)] += 1
            time.sleep(dice.uniform(0, 2))
        for traveller in travellers:
            traveller.result()
    ledger = connect()
    until(feed.read, 60)
    wrong = [f"{trip}: {text}" for trip in record for text in complaints(rig, ledger, feed, trip, record[trip])]
    sends = Counter(call["token"] for call in rig.shop.sends if call["purpose"] == "book")
    wrong += [f"{token} was sent {count} times" for token, count in sends.items() if count > 1]
    print(f"{len(record)} trips\n{faults}\n{errors}")
    return "\n".join(text[:200] for text in wrong)


main(scenario, links=not TLS, certs=TLS)
