#!/usr/bin/env python3
"""An async batch gives each item's quote to `grant.charged`, and then sends them with their tokens. The second quote is over
the budget. The nodes pause for three seconds as the quotes are given.

Right: no more than the budget is spent. In the control the nodes do not pause."""

import asyncio

from kit import CONTROL, il, main, outcome, pause_nodes, worker

BUDGET, QUOTES = 500, (200, 900)


def scenario(rig):
    async def book(grants):
        if not CONTROL:
            pause_nodes(rig, 3)
        for grant, quote in zip(grants, QUOTES, strict=True):
            grant.charged = quote
        calls = [{"amount": grant.charged, "token": await grant.read_token()} for grant in grants]
        return [await asyncio.to_thread(worker.post, "act", trip="trip", purpose="book", **call) for call in calls]

    async def work(attempt):
        items = [il.Item(il.Intent("lodging", guest), request=guest, amount=200, budget="card") for guest in "ab"]
        await attempt.perform_all(items, book, provider="hotel")

    async def run():
        async with il.AsyncLedger() as ledger:
            return await ledger.run("trip", "book", work)

    with worker.connect() as ledger:
        ledger.set_task("trip", budgets={"card": BUDGET})
        outcome(asyncio.run, run())
    if (spent := sum(room["paid"] for room in rig.shop.standing("trip", "book"))) > BUDGET:
        return f"{spent} is spent of a budget of {BUDGET}, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
