#!/usr/bin/env python3
"""An agent of Pydantic AI asks to pay for a room of 900. That is swapped for one of 300, and a fresh run asks again.
The person says no to the 900, and yes to the 300.

Right: 300 is paid. The control leaves the old question unanswered."""

from kit import CONTROL, ROOM, il, main, pydantic_agent, tool, worker


def scenario(rig):
    ledger, book = worker.connect(), tool("book", if_differs="swap")
    charge = tool("charge", needs=[ROOM], amount=il.total)
    run = pydantic_agent([charge], ["charge"], lambda answers: [] if answers else [("charge", {})])
    ledger.run("trip", "book", lambda _: book(900))
    old = run()
    ledger.run("trip", "change", lambda _: book(300))
    new = run()
    if not CONTROL:
        run(old, False)
    run(new, True)
    if (paid := rig.shop.paid("trip")) != 300:
        return f"the person approved 300, and {paid} is paid"


main(scenario)
