#!/usr/bin/env python3
"""At a lookup provider, a batch has claimed two seats of 200 in a budget of 500. Its tool finds that the second costs
900, and gives that to `grant.charged` or `set_charged`. Only then does it read the tokens, and send one request.

Right: that raises OverBudget, and nothing is sent. In the control the dear seat is the first."""

import asyncio

from lib.rig import CONTROL, main
from lib.worker import connect, post

import intentledger as il

PRICES = (900, 200) if CONTROL else (200, 900)
TERMS = {"purpose": "book", "amount": 200, "currency": "usd", "budget": "travel"}
SEATS = [il.Item(il.Intent("flight", who), request=who, **TERMS) for who in ("ann", "bob")]


def send(trip, tokens):
    return [post("act", trip=trip, purpose="book", amount=p, token=t) for p, t in zip(PRICES, tokens, strict=True)]


def book(grants):
    for grant, price in zip(grants, PRICES, strict=True):
        grant.charged = price
    return send("blocking", [grant.token for grant in grants])


async def abook(grants):
    for grant, price in zip(grants, PRICES, strict=True):
        await grant.set_charged(price)
    return send("async", [await grant.read_token() for grant in grants])


async def arrange():
    async with il.AsyncLedger() as ledger, await ledger.begin("async", "seats") as attempt:
        return await attempt.perform_all(SEATS, abook, provider="air")


def scenario(rig):
    ledger, wrong = connect(), []

    def blocking():
        with ledger.begin("blocking", "seats") as attempt:
            return attempt.perform_all(SEATS, book, provider="air")

    for trip, run in ("blocking", blocking), ("async", lambda: asyncio.run(arrange())):
        ledger.set_task(trip, budgets={"travel": 500})
        try:
            print(f"  {run()!r:.300}")
        except il.LedgerError as error:
            print(f"  {error!r:.300}")
        if spent := sum(seat["paid"] for seat in rig.shop.standing(trip, "book")):
            wrong.append(f"{trip}: {spent} is spent of 500, and {len(rig.listed(trip))} claims are listed")
    return "; ".join(wrong)


main(scenario)
