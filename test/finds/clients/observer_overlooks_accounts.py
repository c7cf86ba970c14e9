#!/usr/bin/env python3
"""An observer books 900 on an account of 500, and then books one exclusive room for two trips.

Right: only one of the three verdicts is `granted`. The control has a budget of 500, and one trip for both rooms."""

from lib.rig import CONTROL, main, until
from lib.worker import connect, send

import intentledger as il


def scenario(rig):
    ledger, observer = connect(), connect(observing=True)
    ledger.set_account("card", limit=500, currency="usd")
    ledger.set_task("a", budgets={"travel": 500})

    def book(trip, step, room, **options):
        options |= {"provider": "hotel", "purpose": "book", "amount": 900, "currency": "usd"}
        observer.step(trip, step).perform(il.Intent("lodging", room), send, request={"trip": step}, **options)
        until(lambda: sum(observer.observed.values()) == len(rig.shop.sales), 5)

    book("a", "first", "suite", **({"budget": "travel"} if CONTROL else {"accounts": ["card"]}))
    book("b", "second", "room 7", exclusive=True)
    book("b" if CONTROL else "c", "third", "room 7", exclusive=True)
    if observer.observed.get("granted") != 1:
        return f"the verdicts are {observer.observed}"


main(scenario)
