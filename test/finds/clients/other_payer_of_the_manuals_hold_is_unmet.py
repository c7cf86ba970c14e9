#!/usr/bin/env python3
"""As in docs/sdk.md, a step holds 500 with no needs, books a room and captures its total. The employer's card declines
that. The step cancels the hold, and charges the traveller the room's total.

Right: the step finishes. In the control the hold needs the room."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import PAYMENT, ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    worker, (employer, ann) = rig.worker(sdk), (PAYMENT | {"subject": who} for who in ("employer", "ann"))
    calls = [
        book("Harbour", 300),
        card("hold", 500, intent=employer, needs=[ROOM] if CONTROL else []),
        card("capture", "total", intent=employer, needs=[ROOM], caught=True),
        {"cancel": 1},
        card("charge", "total", intent=ann, needs=[ROOM]),
    ]
    if not any(worker.run(sdk, "book", *calls)["ok"] for _ in range(4)):
        return f"{rig.shop.paid(sdk)} of 300 is paid, and four runs have failed"


main(in_each(SDKS, scenario))
