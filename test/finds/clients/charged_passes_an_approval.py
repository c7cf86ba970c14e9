#!/usr/bin/env python3
"""A guard asks about a flight of 300. In the run with the yes, a tool gives 900 to `grant.charged` before it reads its
token. It is the flight itself, a train that was claimed at 250, or a train that states no terms at all.

Right: nothing is sent, as when a budget has no room for that price. In the control each call claims its 900."""

from lib.rig import CONTROL, in_each, main
from lib.worker import connect, post

import intentledger as il

MONEY = {"purpose": "book", "currency": "usd"}
CALLS = {
    "same": ("flight", MONEY | {"amount": 300}),
    "estimate": ("train", MONEY | {"amount": 250}),
    "bare": ("train", {}),
}


def scenario(rig, trip):
    ledger, fares = connect(), []

    def travel(grant):
        grant.charged = fares[-1]
        return post("act", trip=trip, purpose="book", amount=fares[-1], token=grant.token)

    def run(kind, terms, approval=None):
        def work(attempt):
            options = {"intent": il.Intent(kind), "provider": "hotel", "request": lambda: kind, **terms}
            il.protect(before=lambda: bool(approval) or attempt.pause("go"), **options)(travel)()

        try:
            ledger.run(trip, "book", work, approval=approval)
        except (il.Paused, il.LedgerError) as error:
            print(f"  {error!r:.200}")
            return error

    approval, (kind, terms) = run(*CALLS["same"]).approval, CALLS[trip]
    fares.append(900)
    run(kind, terms | ({"amount": 900} if CONTROL else {}), approval)
    if rig.shop.standing(trip, "book"):
        return f"a yes to 300 has booked a {kind} of 900, and {len(rig.listed(trip))} are listed"


main(in_each(CALLS, scenario))
