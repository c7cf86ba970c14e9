#!/usr/bin/env python3
"""An async tool charges at an idempotent provider under a key of its own, and gives the price to `grant.charged`. The nodes
pause for three seconds as it does so. The step is retried, as its error advises.

Right: the card is charged once. In the control the nodes do not pause."""

import asyncio
import uuid

from kit import CONTROL, PAYMENT, il, main, outcome, pause_nodes, worker


def scenario(rig):
    pauses = [] if CONTROL else [3]

    async def pay(grant):
        call = {"trip": "trip", "purpose": "charge", "amount": 310, "token": uuid.uuid4().hex}
        receipt = await asyncio.to_thread(worker.post, "act", **call)
        if pauses:
            pause_nodes(rig, pauses.pop())
        grant.charged = 310
        return receipt

    async def work(attempt):
        options = {"provider": "bank", "request": {"trip": "trip"}, "purpose": "charge", "amount": 300}
        return (await attempt.perform(PAYMENT, pay, **options)).receipt

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "pay", work, patience=15)

    with worker.connect():
        for _ in range(2):
            outcome(asyncio.run, run())
    if (paid := rig.shop.paid("trip")) != 310:
        return f"{paid} is paid for a bill of 310, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
