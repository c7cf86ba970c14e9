#!/usr/bin/env python3
"""An async tool books at a lookup provider, and never reads its token. The step's deadline passes as it awaits the reply.

Right: a search's miss frees nothing, so the retry does not book again. In the control the tool's own timeout ends it."""

import asyncio
import uuid

from kit import CONTROL, il, main, outcome, worker


def scenario(rig):
    async def fly(_):
        call = {"trip": "trip", "purpose": "book", "amount": 200, "token": uuid.uuid4().hex}
        receipt = await asyncio.to_thread(worker.post, "act", **call)
        if len(rig.shop.sends) == 1:
            await asyncio.wait_for(asyncio.sleep(5), 0.3 if CONTROL else None)
        return receipt

    async def work(attempt):
        options = {"provider": "air", "request": "seat", "purpose": "book", "amount": 200}
        return (await attempt.perform(il.Intent("flight"), fly, **options)).receipt

    async def run(**options):
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "fly", work, **options)

    with worker.connect():
        outcome(asyncio.run, run(deadline=1))
        outcome(asyncio.run, run(patience=20))
    if len(seats := rig.shop.standing("trip", "book")) != 1:
        return f"{len(seats)} seats stand, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
