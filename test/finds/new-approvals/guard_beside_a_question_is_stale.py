#!/usr/bin/env python3
"""A step books a flight and a room in parallel. The flight's guard only checks a limit, after a search of 0.2 s. The room's
guard pauses at once, and in the run with the yes it takes 0.5 s to verify that.

Right: the yes books both. In the control the flight has no guard."""

import asyncio

from kit import CONTROL, il, main, outcome, protect, worker


def scenario(rig):
    async def send(grant: il.Grant, cents: int) -> dict:
        return await asyncio.to_thread(worker.send, grant)

    async def run(approval):
        async def ask():
            if approval is None:
                await il.AsyncAttempt.current().pause("room")
            await asyncio.sleep(0.5)

        limit = {} if CONTROL else {"before": lambda cents: cents < 1000}
        fly = protect("book", il.Intent("flight"), amount=lambda cents: cents, **limit)(send)
        stay = protect("book", amount=lambda cents: cents, before=ask)(send)

        async def search_and_fly():
            await asyncio.sleep(0.2)
            return await fly(200)

        async def work(_):
            return await asyncio.gather(search_and_fly(), stay(900))

        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "both", work, approval=approval)

    with worker.connect():
        end = None
        for _ in range(6):
            end = outcome(asyncio.run, run(getattr(end, "approval", None)))
    if len(booked := rig.shop.standing("trip", "book")) != 2:
        return f"three approvals have booked {len(booked)} of 2"


main(scenario)
