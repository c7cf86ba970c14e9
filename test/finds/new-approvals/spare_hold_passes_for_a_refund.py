#!/usr/bin/env python3
"""A card has a hold of 500 for a room of 300. A step's refund of 80 is CONFLICT, since nothing is paid yet, and the step
catches that. It captures the whole 300 and releases the rest, or it replaces the hold with a charge of the whole 300.

Right: the step is UNMET, since the refund is still owed. In the control the hold is of 300, with no rest to release."""

from kit import CONTROL, SDKS, in_each, main, shop

ENDINGS = {
    "release": [shop.card("capture", 300), *([] if CONTROL else [shop.card("release")])],
    "charge": [shop.card("charge", 300, if_differs="replace")],
}


def scenario(rig, sdk):
    worker, wrong = rig.worker(sdk), []
    for name, calls in ENDINGS.items():
        worker.must(trip := f"{sdk}-{name}", "hold", shop.card("hold", 300 if CONTROL else 500))
        if worker.run(trip, "pay", shop.card("refund", 80, key="goodwill", caught=True), *calls)["ok"]:
            wrong.append(f"done after a {name}, with {rig.shop.paid(trip)} paid and {len(rig.listed(trip))} listed")
    return ", and ".join(wrong)


main(in_each(SDKS, scenario))
