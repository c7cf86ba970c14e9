"""A booking agent that runs on the last release's SDK and on this one: agent.py RECORD NAME.

It first delivers again each trip in the record, with other choices, and then makes new trips until its input closes.
The record is also the provider's books, so only one agent runs at a time."""

import contextlib
import itertools
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import intentledger as il

AGENTS = 16
record, name = Path(sys.argv[1]), sys.argv[2]
out = os.open(record, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
earlier = [json.loads(line) for line in record.read_text().splitlines()]
books = {e["token"]: e["receipt"] for e in earlier if e["k"] in ("sold", "barred")}
lock, over = threading.Lock(), threading.Event()


def note(**event):
    os.write(out, json.dumps(event | dict(t=time.time(), by=name)).encode() + b"\n")


def find_or_bar(claim):
    with lock:
        if claim.token not in books:
            books[claim.token] = None
            note(k="barred", token=claim.token, receipt=None)
        return books[claim.token]


def sell(grant, task, kind, what):
    token, luck = grant.token, random.random()
    with lock:
        if luck < 0.02 or token in books:
            raise TimeoutError
        books[token] = dict(token=token, what=what, amount=grant.amount)
        note(k="sold", task=task, kind=kind, token=token, receipt=books[token])
    if luck < 0.05:
        raise TimeoutError
    return books[token]


shop = il.Provider("shop", check=il.checks.fencing(find_or_bar))
ROOM, PAYMENT, MONEY = il.Intent("lodging"), il.Intent("payment"), dict(provider=shop, currency="usd")


@il.protect(intent=ROOM, purpose="book", amount=lambda price: price, if_differs="keep", **MONEY)
def book(grant, task, hotel, price):
    return sell(grant, task, "lodging", hotel)


@il.protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=il.total, **MONEY)
def pay(grant, task):
    return sell(grant, task, "payment", "card")


def deliver(task):
    """The first try of a step may die after its call. The next chooses anew."""
    steps = dict(lodging=lambda: book(task, random.choice("ABC"), random.randint(100, 900)), payment=lambda: pay(task))
    for kind, act in steps.items():
        for _ in range(30):
            try:
                if random.random() < 0.3:
                    with contextlib.suppress(il.Finished), ledger.begin(task, kind):
                        note(k="told", task=task, kind=kind, receipt=act())
                note(
                    k="told", task=task, kind=kind, receipt=ledger.run(task, kind, lambda _, act=act: act()), done=True
                )
                break
            except (il.LedgerError, TimeoutError) as error:
                note(k="error", task=task, kind=kind, error=type(error).__name__, text=str(error)[:200])
                time.sleep(0.5)
        else:
            note(k="stuck", task=task, kind=kind)


def make_trips(agent):
    for number in itertools.count():
        if over.wait(0.25):
            return
        deliver(f"{name}-{agent}-{number}")


ledger = il.Ledger()
ledger.set_provider(shop)
ledger.serve(shop)
with ThreadPoolExecutor(AGENTS) as pool:
    list(pool.map(deliver, {e["task"] for e in earlier if e["k"] == "told"}))
    print("caught up", flush=True)
    trips = pool.map(make_trips, range(AGENTS))
    sys.stdin.read()
    over.set()
    list(trips)
