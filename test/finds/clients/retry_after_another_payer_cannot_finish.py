#!/usr/bin/env python3
"""A step books a room of 300 and holds 500. Its capture is declined, so it releases the hold, charges another card,
and is killed. Each retry makes the same calls.

Right: a retry finishes, with 300 paid. In the control the first attempt is not killed."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card

CALLS = [
    book("Harbour", 300),
    card("hold", 500),
    card("capture", 300, needs=[ROOM], releases_rest=True, caught=True),
    card("release"),
    card("charge", 300, needs=[ROOM], what="amex"),
]


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    if not CONTROL:
        first = rig.worker(sdk)
        first.answer(first.start(sdk, "book", *CALLS, {"dies": True}, lease=1))
    worker = rig.worker(sdk)
    answers = [worker.run(sdk, "book", *CALLS) for _ in range(4)]
    if not answers[-1]["ok"] or rig.shop.paid(sdk) != 300:
        return f"{rig.shop.paid(sdk)} is paid, and the fourth retry ends with {answers[-1].get('error')!s:.40}"


main(in_each(SDKS, scenario))
