#!/usr/bin/env python3
"""A room of 300 is paid. One turn changes to a room of 200, refunds the 100, and replaces the charge by the new total.
That charge is CONFLICT, since the refund may have passed the fall on already.

Right: all of the turn is sent, or none. The control refunds nothing."""

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card


def scenario(rig):
    worker, charge = rig.worker("go"), card("charge", "total", needs=[ROOM], if_differs="replace")
    worker.must("trip", "book", book("Harbour", 300), charge)
    calls = [book("Inn", 200, if_differs="swap"), *([] if CONTROL else [card("refund", 100, key="cheaper")]), charge]
    worker.run("trip", "change", *calls, turn=True)
    if 0 < (sent := len(rig.shop.calls) - 2) < len(calls):
        return f"{sent} of the turn's {len(calls)} calls were sent; listed: {len(rig.listed('trip'))}"


main(scenario)
