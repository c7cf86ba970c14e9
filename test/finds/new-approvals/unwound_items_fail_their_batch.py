#!/usr/bin/env python3
"""An async batch charges two guests at an idempotent bank, with `gather(..., return_exceptions=True)`, so that each item
has its own outcome. The nodes pause for a second as the items read `grant.token`.

Right: both are paid. In the control the nodes do not pause."""

import asyncio

from kit import CONTROL, il, main, outcome, pause_nodes, worker


def scenario(rig):
    pauses = [] if CONTROL else [1]

    async def charge(grant):
        call = grant.request | {"purpose": "charge", "amount": grant.amount, "token": grant.token}
        return await asyncio.to_thread(worker.post, "act", **call)

    async def charge_all(grants):
        if pauses:
            pause_nodes(rig, pauses.pop())
        return await asyncio.gather(*map(charge, grants), return_exceptions=True)

    async def work(attempt):
        shares = [
            il.Item(
                il.Intent("payment", who),
                request={"trip": "trip", "who": who},
                amount=200,
                purpose="charge",
                currency="usd",
            )
            for who in ("ann", "bob")
        ]
        return [type(end).__name__ for end in await attempt.perform_all(shares, charge_all, provider="bank")]

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "pay", work)

    with worker.connect() as ledger:
        ends = outcome(asyncio.run, run())
        recorded = sum(entry.paid for entry in ledger.entries("trip"))
    if (recorded, rig.shop.paid("trip")) != (400, 400):
        listed = len(rig.listed("trip"))
        return f"the step gave {ends!r}; the ledger has {recorded}, the bank {rig.shop.paid('trip')}; {listed} listed"


main(scenario)
