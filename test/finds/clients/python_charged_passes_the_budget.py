#!/usr/bin/env python3
"""At a lookup provider, a tool has claimed 300 of a budget of 500. Before it reads its token, it sets `charged` to 900.

Right: that raises OverBudget, and nothing is sent. In the control the provider is fencing."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, post

import intentledger as il


def book(grant):
    grant.charged = 900
    return post("act", trip="trip", purpose="book", amount=900, token=grant.token)


def scenario(rig):
    ledger, options = connect(), {"purpose": "book", "amount": 300, "currency": "usd", "budget": "travel"}
    ledger.set_task("trip", budgets={"travel": 500})
    with suppress(il.OverBudget):
        ledger.step("trip", "book").perform(
            il.Intent("flight"), book, provider="hotel" if CONTROL else "air", **options
        )
    if rig.shop.standing("trip", "book"):
        return f"a flight of 900 stands in a budget of 500, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
