#!/usr/bin/env python3
"""The employer's card declines the capture for a room of 300. The step cancels that hold, charges the traveller 300,
and refunds them 20 as goodwill.

Right: the step finishes. The control refunds nothing."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import PAYMENT, ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    worker, (employer, ann) = rig.worker(sdk), (PAYMENT | {"subject": who} for who in ("employer", "ann"))
    calls = [
        book("Harbour", 300),
        card("hold", 500, intent=employer, needs=[ROOM]),
        card("capture", 300, intent=employer, caught=True),
        {"cancel": 1},
        card("charge", 300, intent=ann, needs=[ROOM]),
        *([] if CONTROL else [card("refund", 20, intent=ann, key="goodwill")]),
    ]
    if not any(worker.run(sdk, "book", *calls)["ok"] for _ in range(4)):
        return f"{rig.shop.paid(sdk)} of 280 is paid, and four runs have failed; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
