#!/usr/bin/env python3
"""A step books the Ritz, charges for it, cancels that charge and swaps to the Savoy. It fails once before it charges anew.
Each retry makes the same calls.

Right: a retry finishes with 450 paid. In the control it fails after the new charge."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FAIL, ROOM, book, card


def scenario(rig, sdk):
    worker, charge = rig.worker(sdk), card("charge", "total", needs=[ROOM])
    calls = [book("Ritz", 300), charge, {"cancel": 1}, book("Savoy", 450, if_differs="swap"), charge]
    worker.run(sdk, "book", *(calls if CONTROL else calls[:-1]), FAIL)
    if not any(worker.run(sdk, "book", *calls)["ok"] for _ in range(4)) or rig.shop.paid(sdk) != 450:
        return f"{rig.shop.paid(sdk)} of 450 is paid after four retries; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
