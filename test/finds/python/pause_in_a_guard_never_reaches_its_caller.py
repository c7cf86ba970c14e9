#!/usr/bin/env python3
"""A step starts a change of room and its charge together, and the change's guard calls attempt.pause.
Every delivery raises Ended or, after a whole patience, Drift. None raises Paused, so nobody is ever asked.

The control makes the two calls one after the other."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import asyncio
import time

from desk import CONTROL, PAYMENT, ROOM, il, main, need, protect, sell, worker
from trip import set_room


def case(task, lookup):
    async def ask():
        if lookup:
            await asyncio.sleep(lookup)  # It reads the firm's travel policy.
        await il.AsyncAttempt.current().pause("manager")

    @protect(intent=ROOM, purpose="book", amount=900, if_differs="keep_or_swap", before=ask)
    async def book(grant):
        return sell(grant, "Palace", await grant.read_token())

    @protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=il.total)
    async def pay(grant):
        return sell(grant, "card", await grant.read_token())

    async def work(_):
        return [await book(), await pay()] if CONTROL else await asyncio.gather(book(), pay())

    set_room(task, "book", "Harbour", 300)
    ends = []
    for _ in range(3):
        began = time.monotonic()
        got = worker(lambda: asyncio.run(il.AsyncLedger().run(task, "change", work, patience=5)))
        need(hasattr(il, getattr(got, "kind", "")), f"the step gave {got}")
        print(f"{task}: {got} after {time.monotonic() - began:.1f} s")
        ends.append(got.kind)
    return None if set(ends) == {"Paused"} else f"{task}: the deliveries gave {ends}"


main(lambda: case("at-once", 0), lambda: case("after-a-lookup", 0.2))
