#!/usr/bin/env python3
"""Protected steps refund 20, and change to a room of 450 with a new hold. An observer captures the total.

Right: 430 is paid, or the sale is listed. In the control a protected worker captures."""

from lib.rig import CONTROL, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    protected, payer = rig.worker(sdk), rig.worker(sdk, observing=not CONTROL)
    protected.must(sdk, "book", book("Harbour", 300), card("charge", "total", needs=[ROOM]))
    protected.must(sdk, "refund", card("refund", 20, key="return-1"))
    hold = card("hold", 500, needs=[ROOM], if_differs="replace")
    protected.must(sdk, "change", book("Station", 450, if_differs="swap"), hold)
    captured = payer.run(sdk, "pay", card("capture", "total", needs=[ROOM]))
    payer.stop()
    if captured["ok"] and rig.shop.paid(sdk) != 430 and not rig.listed(sdk):
        return f"{rig.shop.paid(sdk)} is paid where 430 is due, and nothing is listed"


main(in_each(("python", "ts"), scenario))
