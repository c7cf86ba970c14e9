#!/usr/bin/env python3
"""A step holds 500 and books a room of 600. Its capture of the total is CONFLICT. It catches that, replaces the hold
by one of 600, and never captures.

Right: the step is unmet, since a hold is no payment. In the control the room is one of 300, whose capture is declined."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    calls = [
        card("hold", 500),
        book("Savoy", 300 if CONTROL else 600),
        card("capture", "total", needs=[ROOM], caught=True),
    ]
    if rig.worker(sdk).run(sdk, "book", *calls, card("hold", 600, if_differs="replace"))["ok"] and not rig.listed(sdk):
        return "the step has finished with its room unpaid, and nothing is listed"


main(in_each(SDKS, scenario))
