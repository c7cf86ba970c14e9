#!/usr/bin/env python3
"""As in docs/sdk.md, a step holds 500 with no needs, and books a room of 300. A separate payment step captures the room's total.
That is declined, so it releases the hold and apologises.

Right: the payment step is unmet, or the room is listed. In the control one step does it all."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    worker, booking = rig.worker(sdk), [card("hold", 500), book("Harbour", 300)]
    paying = [card("capture", "total", needs=[ROOM], caught=True), card("release")]
    if not CONTROL:
        worker.must(sdk, "book", *booking)
    if worker.run(sdk, "pay", *(booking if CONTROL else []), *paying)["ok"] and not rig.listed(sdk):
        return "the payment step has finished with the room unpaid, and nothing is listed"


main(in_each(SDKS, scenario))
