#!/usr/bin/env python3
"""A step holds 300 for its room. It books a flight of 400, and pays for that with a charge that names no needs.
The room's capture is declined, so it cancels the hold and apologises.

Right: the step is unmet, or the room is listed. In the control the flight's charge needs the flight."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FLIGHT, PAYMENT, ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    stay, fare = (PAYMENT | {"subject": what} for what in ("stay", "fare"))
    calls = [
        book("Harbour", 300),
        card("hold", 300, intent=stay, needs=[ROOM]),
        book("LH1", 400, FLIGHT),
        card("charge", 400, intent=fare, needs=[FLIGHT] if CONTROL else []),
        card("capture", 300, intent=stay, caught=True),
        {"cancel": 1},
    ]
    if rig.worker(sdk).run(sdk, "book", *calls)["ok"] and not rig.listed(sdk):
        return f"the step has finished with {rig.shop.paid(sdk)} of 700 paid, and nothing is listed"


main(in_each(SDKS, scenario))
