#!/usr/bin/env python3
"""A step books a room of 300, holds 500 for it, and fails. Its retry charges the room's price with `keep_or_swap`, and
is handed the hold.

Right: the room is paid, or the step is UNMET, as it is in Go. The control's charge has `swap`."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FAIL, ROOM, book, card


def scenario(rig, sdk):
    worker, room = rig.worker(sdk), book("Harbour", 300)
    worker.run(sdk, "book", room, card("hold", 500, needs=[ROOM]), FAIL)
    charge = card("charge", "total", needs=[ROOM], if_differs="swap" if CONTROL else "keep_or_swap")
    if worker.run(sdk, "book", room, charge)["ok"] and rig.shop.paid(sdk) != 300:
        return f"the step is done with {rig.shop.paid(sdk)} paid, and {len(rig.listed(sdk))} are listed"


main(in_each(SDKS, scenario))
