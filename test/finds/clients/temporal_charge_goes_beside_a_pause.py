#!/usr/bin/env python3
"""An async activity gathers a change to a room of 900, and its charge of 900 at a fencing provider.
The change's guard raises Pause.

Right: nothing is paid while the person is asked. The control awaits the two in turn. Each makes 200 trips."""

import asyncio
from contextlib import suppress

from lib.rig import CONTROL, main
from lib.shop import book
from lib.worker import connect, send
from temporalio import activity
from temporalio.testing import ActivityEnvironment

import intentledger as il
from intentledger.temporal import Pause, as_step

ROOM = il.Intent("lodging")
TERMS = {"amount": 900, "currency": "usd", "request": lambda trip: {"trip": trip}}


async def ask():
    await asyncio.sleep(0.05)  # It sends the question.
    raise Pause("Change to the Ritz for 900?")


@il.protect(provider="hotel", intent=ROOM, purpose="book", if_differs="swap", before=ask, **TERMS)
async def change(grant, trip):
    return await asyncio.to_thread(send, grant)


@il.protect(provider="hotel", intent=il.Intent("payment"), purpose="charge", needs=[ROOM], **TERMS)
async def pay(grant, trip):
    return await asyncio.to_thread(send, grant)


def scenario(rig):
    @activity.defn
    @as_step(il.AsyncLedger(), task=lambda trip: trip, step="change", approval=lambda approval: approval)
    async def upgrade(trip, approval):
        return [await change(trip), await pay(trip)] if CONTROL else await asyncio.gather(change(trip), pay(trip))

    async def upgrade_all():
        for trip in trips:
            with suppress(Pause):
                await ActivityEnvironment().run(upgrade, trip, None)
        await asyncio.sleep(2)

    connect()
    worker, trips = rig.worker("python"), [f"trip-{n}" for n in range(200)]
    for trip in trips:
        worker.must(trip, "book", book("Harbour", 300))
    asyncio.run(upgrade_all())
    if paid := [trip for trip in trips if rig.shop.paid(trip)]:
        return f"{len(paid)} of 200 paused trips have paid 900 for a room of 300"


main(scenario)
