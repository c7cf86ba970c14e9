#!/usr/bin/env python3
"""200 of 300 is refunded, and the room becomes one of 200. The new charge is granted 0, so its tool sends nothing, as docs/money.md says.

In the control, the new room is 250."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    price = 250 if CONTROL else 200
    listed = rig.ts("trip", "refund", price).expect("ended")["listed"]
    need(rig.shop.paid("trip") == price - 200, "the money is wrong")
    if listed:
        return f"the trip is right, and its charge is listed for a person as {listed}"


main(scenario)
