#!/usr/bin/env python3
"""An async tool at a lookup provider gives its quote to `grant.charged`, and then sends with its token. The nodes pause for
three seconds as it does so. The step is retried, as its error advises.

Right: one seat stands, and nothing is listed. In the control the nodes do not pause."""

import asyncio

from kit import CONTROL, il, main, outcome, pause_nodes, worker


def scenario(rig):
    pauses = [] if CONTROL else [3]

    async def fly(grant):
        if pauses:
            pause_nodes(rig, pauses.pop())
        grant.charged = 200
        call = {"trip": "trip", "purpose": "book", "amount": 200, "token": await grant.read_token()}
        return await asyncio.to_thread(worker.post, "act", **call)

    async def work(attempt):
        return (await attempt.perform(il.Intent("flight"), fly, provider="air", request="seat")).receipt

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "fly", work, patience=15)

    with worker.connect():
        for _ in range(2):
            last = outcome(asyncio.run, run())
    seats, listed = rig.shop.standing("trip", "book"), rig.listed("trip")
    if len(seats) != 1 or listed:
        return f"{len(seats)} seats stand, {len(listed)} claims are listed, and the retry is {last!r:.60}"


main(scenario)
