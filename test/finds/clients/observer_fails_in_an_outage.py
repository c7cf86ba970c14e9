#!/usr/bin/env python3
"""With every node down, an observer books a free slot with keep_or_swap, which docs/sdk.md advises for bookings.

Right: the call goes out. The control has the default if_differs."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import book


def booking(rig, sdk):
    call = book("Harbour", 300, if_differs="refuse" if CONTROL else "keep_or_swap")
    if not (answer := rig.worker(sdk, observing=True).run(sdk, "book", call))["ok"]:
        return f"the booking failed with {answer['error']}"


def scenario(rig):
    rig.worker("python").must("warm-up", "book", book("Harbour", 300))
    rig.cluster.kill()
    return in_each(SDKS, booking)(rig)


main(scenario)
