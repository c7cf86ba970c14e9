#!/usr/bin/env python3
"""A first step holds 500. A second asks for a hold of 400 with `keep`, is handed the 500, and books a room. No call fails.

Right: it finishes. In the control it asks for the same 500."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import book, card


def scenario(rig, sdk):
    worker = rig.worker(sdk)
    worker.must(sdk, "authorize", card("hold", 500))
    calls = card("hold", 500 if CONTROL else 400, if_differs="keep"), book("Harbour", 300)
    if not any(worker.run(sdk, "book", *calls)["ok"] for _ in range(4)):
        return f"no call has failed, and four runs have; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
