#!/usr/bin/env python3
"""A guard asks about a flight of 300. The run with the yes chooses a train, whose fare only its provider knows. The
tool gives 900 to `grant.charged`.

Right: the train is STALE, since nobody was asked about it. In the control the train states its 900."""

from lib.rig import CONTROL, main
from lib.worker import connect, post

import intentledger as il


def scenario(rig):
    ledger = connect()

    def travel(grant):
        grant.charged = 900
        return post("act", trip="trip", purpose="book", amount=900, token=grant.token)

    def run(kind, approval, **terms):
        def work(attempt):
            terms.update(intent=il.Intent(kind), provider="hotel", purpose="book", currency="usd", request=lambda: kind)
            il.protect(before=lambda: bool(approval) or attempt.pause("go"), **terms)(travel)()

        try:
            ledger.run("trip", "book", work, approval=approval)
        except (il.Paused, il.LedgerError) as error:
            print(f"  {error!r}")
            return error

    failure = run("train", run("flight", None, amount=300).approval, **({"amount": 900} if CONTROL else {}))
    if rig.shop.standing("trip", "book"):
        return f"a yes to a flight of 300 has booked a train of 900, and the step's error is {failure!r}"


main(scenario)
