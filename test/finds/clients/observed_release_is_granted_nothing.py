#!/usr/bin/env python3
"""An observer releases a hold of 500. Its tool sends the grant's amount, as docs/money.md says.

Right: the bank holds nothing. The control is a protected worker."""

from lib.rig import CONTROL, in_each, main
from lib.shop import card


def scenario(rig, sdk):
    worker = rig.worker(sdk, observing=not CONTROL)
    worker.must(sdk, "hold", card("hold", 500))
    if worker.run(sdk, "release", card("release"))["ok"] and (held := rig.shop.paid(sdk, "held")):
        return f"the release was granted {rig.shop.made(sdk, 'release')[0]['amount']}, and the bank still holds {held}"


main(in_each(("python", "ts"), scenario))
