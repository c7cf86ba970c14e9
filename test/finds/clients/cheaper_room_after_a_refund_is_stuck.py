#!/usr/bin/env python3
"""A room of 300 is paid, and 20 is refunded as goodwill. Later a step changes to a room of 280, and charges the total.

Right: 260 is paid, as in 0.7.0. In the control the new room costs 279."""

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card


def scenario(rig):
    worker, price = rig.worker("python"), 279 if CONTROL else 280
    pay = card("charge", "total", needs=[ROOM], if_differs="replace")
    worker.must("trip", "book", book("Harbour", 300), pay)
    worker.must("trip", "goodwill", card("refund", 20, key="late-reply"))
    tries = [worker.run("trip", "change", book("Station", price, if_differs="keep_or_swap"), pay) for _ in range(3)]
    if (paid := rig.shop.paid("trip")) != price - 20:
        return f"{paid} is paid where {price - 20} is due, and each try ends with {tries[-1].get('error')}"


main(scenario)
