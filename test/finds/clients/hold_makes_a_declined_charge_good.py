#!/usr/bin/env python3
"""A step books a room of 300, and catches the decline of its charge. It then only holds 1, to try another card.

Right: the step is unmet, since a hold is no payment, or the room is listed. The control makes no hold."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "charge"
    calls = [book("Harbour", 300), card("charge", 300, needs=[ROOM], caught=True)]
    if rig.worker(sdk).run(sdk, "book", *calls, *([] if CONTROL else [card("hold", 1)]))["ok"] and not rig.listed(sdk):
        return f"the step has finished with {rig.shop.paid(sdk)} paid, and nothing is listed"


main(in_each(SDKS, scenario))
