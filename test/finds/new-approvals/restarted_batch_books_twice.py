#!/usr/bin/env python3
"""An async batch books two seats with `gather` at a lookup provider. Each item gets its fare, sets `grant.charged`,
reads `grant.token` and sends once. The nodes pause for a second as the first fare comes.

Right: each seat is sent once. In the control the nodes do not pause."""

import asyncio

from kit import CONTROL, il, main, pause_nodes, worker


def scenario(rig):
    pauses = [] if CONTROL else [1]

    async def book(grant):
        await asyncio.sleep({"ann": 0.1, "bob": 2.5}[grant.request["who"]])  # The fare's lookup.
        if pauses:
            pause_nodes(rig, pauses.pop())
        grant.charged = 210
        call = grant.request | {"purpose": "book", "amount": 210, "token": grant.token}
        return await asyncio.to_thread(worker.post, "act", **call)

    async def book_all(grants):
        return await asyncio.gather(*map(book, grants))

    async def work(attempt):
        seats = [
            il.Item(il.Intent("flight", who), request={"trip": "trip", "who": who}, amount=200)
            for who in ("ann", "bob")
        ]
        print(" ", [type(end).__name__ for end in await attempt.perform_all(seats, book_all, provider="air")])

    async def run():
        async with il.AsyncLedger() as ledger:
            await ledger.run("trip", "seats", work)

    with worker.connect():
        asyncio.run(run())
    if (sent := sorted(call["who"] for call in rig.shop.sends)) != ["ann", "bob"]:
        return f"the airline, which takes no keys, was sent {sent}, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
