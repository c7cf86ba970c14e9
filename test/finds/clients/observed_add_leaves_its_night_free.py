#!/usr/bin/env python3
"""An observer adds night 4 to nights 1 to 3, as in docs/money.md. A protected worker then asks for night 4.

Right: that is a conflict. In the control a protected worker makes the addition."""

from lib.rig import CONTROL, in_each, main
from lib.shop import ROOM, book


def scenario(rig, sdk):
    protected, adder = rig.worker(sdk), rig.worker(sdk, observing=not CONTROL)
    protected.must(sdk, "book", book("Harbour", 300, ROOM | {"span": [1, 4]}))
    (stay,) = rig.shop.made(sdk, "book")
    night = book("night 4", 100, ROOM | {"span": [1, 5]}, purpose="add", key="night-4", of=stay["token"])
    added = adder.run(sdk, "extend", night)
    adder.stop()
    if protected.run(sdk, "last-night", book("Station", 100, ROOM | {"span": [4, 5]}))["ok"] and added["ok"]:
        return f"night 4 is booked at two hotels, and {len(rig.listed(sdk))} claims are listed"


main(in_each(("python", "ts"), scenario))
