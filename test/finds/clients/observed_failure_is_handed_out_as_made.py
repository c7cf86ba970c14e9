#!/usr/bin/env python3
"""An observer's booking never reaches the hotel. A protected worker retries the step.

Right: the retry books, or waits for the listed claim to be settled. In the control both workers are protected."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import book


def scenario(rig, sdk):
    first = rig.worker(sdk, observing=not CONTROL)
    rig.shop.loses_request = lambda _: True
    first.run(sdk, "book", book("Harbour", 300))
    first.stop()
    rig.shop.loses_request = lambda _: False
    retry = rig.worker(sdk).run(sdk, "book", book("Harbour", 300), patience=3)
    if retry["ok"] and not rig.shop.standing(sdk, "book"):
        return f"the step has finished for good with the receipts {retry['result']}, and there is no room"


main(in_each(SDKS, scenario))
