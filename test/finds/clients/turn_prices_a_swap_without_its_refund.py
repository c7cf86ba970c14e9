#!/usr/bin/env python3
"""A room of 300 is paid from a budget of 700, and 40 is refunded. One turn changes to a room of 450, and swaps the charge
for the new total. The old 260 and the new 410 fit together.

Right: 410 is paid. The control makes the same calls with no turn."""

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card

import intentledger as il


def scenario(rig):
    il.Ledger().set_task("trip", budgets={"card": 700})
    worker, charge = rig.worker("go"), card("charge", "total", needs=[ROOM], if_differs="swap", budget="card")
    worker.must("trip", "book", book("Harbour", 300), charge, card("refund", 40, key="goodwill"))
    answer = worker.run("trip", "change", book("Savoy", 450, if_differs="swap"), charge, turn=not CONTROL)
    if rig.shop.paid("trip") != 410:
        return f"a turn that fits its budget is refused: {answer['error']!r}"


main(scenario)
