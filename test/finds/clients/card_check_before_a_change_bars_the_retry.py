#!/usr/bin/env python3
"""A step books the Ritz, tries the card with a hold that it releases, and swaps the Ritz for the Savoy. It then fails once.
Each retry makes the same calls.

Right: a retry finishes with the Savoy. In the control the card is tried after the swap, as in R410."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FAIL, book, card


def scenario(rig, sdk):
    worker, swap, trial = rig.worker(sdk), [book("Savoy", 450, if_differs="swap")], [card("hold", 900), card("release")]
    calls = [book("Ritz", 300), *(swap + trial if CONTROL else trial + swap)]
    worker.run(sdk, "book", *calls, FAIL)
    if not any(worker.run(sdk, "book", *calls)["ok"] for _ in range(4)):
        return f"four retries have failed; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
