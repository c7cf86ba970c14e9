#!/usr/bin/env python3
"""A card has a hold of 300. A step's refund of 80 is CONFLICT, since nothing is paid yet, and the step catches that.
It then replaces the hold with a charge of the whole 300. In a second trip the sale is a charge of 300, the refund is
of 400, and the new charge is of 450.

Right: the step is UNMET, since "a refund is still owed, on the new sale". The control makes no new sale."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import card


def scenario(rig, sdk):
    worker, wrong = rig.worker(sdk), []
    for first, refund, then in ("hold", 80, 300), ("charge", 400, 450):
        worker.must(trip := f"{sdk}-{first}", "pay", card(first, 300))
        calls = card("refund", refund, key="r", caught=True), card("charge", then, if_differs="replace")
        if worker.run(trip, "refund", *calls[: 1 if CONTROL else 2])["ok"]:
            wrong.append(f"done with {rig.shop.paid(trip)} paid, no refund and {len(rig.listed(trip))} listed")
    return ", and ".join(wrong)


main(in_each(SDKS, scenario))
