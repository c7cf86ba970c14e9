#!/usr/bin/env python3
"""A Go step holds Ann's and Bob's cards, and captures each hold by its token. Ann's capture is declined, and Bob's then succeeds.

The control has only Ann."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    rig.shop.declines = lambda call: call["purpose"] == "capture" and call["what"] == "ann"
    worker = rig.go("captures", "ann", *([] if CONTROL else ["bob"]))
    ended = worker.expect("ended")
    print(*worker.said, sep="\n")
    need(not worker.expect("capture")["ok"], "the capture was not declined")
    if ended["ok"]:
        paid = {hold["what"]: hold["paid"] for hold in rig.shop.standing("trip-go", "hold")}
        return f"the step finished as {ended['result']!r} with {paid} paid, and {len(rig.listed())} claims are listed"


main(scenario)
