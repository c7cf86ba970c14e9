#!/usr/bin/env python3
"""A tool has `amount=lambda price: price` and a budget of 100. A model leaves the optional price out.

Right: the call is invalid, as in TypeScript. The control gives the price, which is over the budget."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, post

import intentledger as il

ROOM = il.Intent("lodging")


@il.protect(provider="hotel", intent=ROOM, purpose="book", currency="usd", budget="travel", amount=lambda price: price)
def book(grant, hotel, price=None):
    return post("act", trip="trip", purpose="book", what=hotel, amount=900, token=grant.token)


@il.protect(
    provider="bank", intent=il.Intent("payment"), purpose="charge", needs=[ROOM], amount=il.total, currency="usd"
)
def pay(grant):
    return post("act", trip="trip", purpose="charge", amount=grant.amount, token=grant.token)


def scenario(rig):
    ledger = connect()
    ledger.set_task("trip", budgets={"travel": 100})
    with suppress(il.LedgerError):
        ledger.run("trip", "book", lambda _: [book("Ritz", 900 if CONTROL else None), pay()])
    if rig.shop.standing("trip", "book") and not rig.listed("trip"):
        return f"a room of 900 stands in a budget of 100, {rig.shop.paid('trip')} is paid, and nothing is listed"


main(scenario)
