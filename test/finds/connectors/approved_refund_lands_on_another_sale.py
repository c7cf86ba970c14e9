#!/usr/bin/env python3
"""A step asks whether to refund a charge of 300 in full. Meanwhile the room becomes one of 900, which gives the 300 back. Then the yes comes.

In the control, nothing changes meanwhile."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    refund = rig.ts("trip", "approval", 0 if CONTROL else 900).expect("refund")
    print(refund)
    paid = rig.shop.paid("trip")
    if CONTROL:
        need(paid == 0, "the approved refund was not made")
    elif paid != 900:
        return f"the old yes refunded 300 of the new charge: {paid} is paid for a room of 900, and {len(rig.listed())} claims are listed"


main(scenario)
