#!/usr/bin/env python3
"""A step holds 500, and books a room of 600. Its capture of the total is CONFLICT, so it releases the hold and apologises.

Right: the step is unmet, or the room is listed. The control leaves the hold."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    calls = [card("hold", 500), book("Savoy", 600), card("capture", "total", needs=[ROOM], caught=True)]
    if rig.worker(sdk).run(sdk, "book", *calls, *([] if CONTROL else [card("release")]))["ok"] and not rig.listed(sdk):
        return "the step has finished with its room unpaid, and nothing is listed"


main(in_each(SDKS, scenario))
