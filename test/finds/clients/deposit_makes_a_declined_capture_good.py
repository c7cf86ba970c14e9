#!/usr/bin/env python3
"""A step books a room of 300, holds 270 for it and charges a deposit of 30. Its capture is declined, so it cancels
the hold and apologises. With --fee the hold has no needs, as in docs/sdk.md, and the 30 is a fee for nothing.

Right: the step is unmet, or the room is listed. The control charges no 30."""

import sys

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    needs = [] if "--fee" in sys.argv else [ROOM]
    deposit = [] if CONTROL else [card("charge", 30, intent={"kind": "deposit"}, needs=needs)]
    calls = [book("Harbour", 300), card("hold", 270, needs=needs), *deposit, card("capture", 270, caught=True)]
    if rig.worker(sdk).run(sdk, "book", *calls, {"cancel": 1})["ok"] and not rig.listed(sdk):
        return f"the step has finished with {rig.shop.paid(sdk)} of 300 paid, and nothing is listed"


main(in_each(SDKS, scenario))
