#!/usr/bin/env python3
"""An async tool adds a fee of 20 to the list of prices that it is given, and charges the sum under `grant.token`. The
nodes pause for a second just before.

Right: the card pays the 320 that the ledger has. In the control the nodes do not pause."""

import asyncio

from kit import CONTROL, il, main, outcome, pause_nodes, protect, worker


def scenario(rig):
    pauses = [] if CONTROL else [1]

    @protect("charge", amount=lambda prices: sum(prices) + 20)
    async def charge(grant: il.Grant, prices: list[int]) -> dict:
        if pauses:
            pause_nodes(rig, pauses.pop())
        prices.append(20)
        call = {"trip": "trip", "purpose": "charge", "amount": sum(prices), "token": grant.token}
        return await asyncio.to_thread(worker.post, "act", **call)

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "pay", lambda _: charge([300]))

    with worker.connect() as ledger:
        outcome(asyncio.run, run())
        recorded = sum(entry.paid for entry in ledger.entries("trip"))
    if (recorded, paid := rig.shop.paid("trip")) != (320, 320):
        return f"the card has paid {paid}, the ledger has {recorded}, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
