#!/usr/bin/env python3
"""A step books a room of 300, holds 500 and asks to charge 300. The hold is in the way, so that is DIFFERS. The step
catches it and apologises, and is rightly unmet. Its retry does just the same.

Right: the retry is unmet too, since a hold is no payment. The control makes no retry."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    worker, calls = rig.worker(sdk), [book("Harbour", 300), card("hold", 500)]
    calls.append(card("charge", 300, needs=[ROOM], caught=True))
    if any(worker.run(sdk, "book", *calls)["ok"] for _ in range(1 if CONTROL else 2)) and not rig.listed(sdk):
        return f"the retry has finished with {rig.shop.paid(sdk)} paid, and nothing is listed"


main(in_each(SDKS, scenario))
