#!/usr/bin/env python3
"""A card has a hold of 300. A step's refund of 80 is CONFLICT, since nothing is paid yet. The step catches that, and
replaces the hold with a charge of 220. It is retried until it finishes.

Right: 220 is paid. The control asks for no refund."""

from kit import CONTROL, SDKS, in_each, main, shop


def scenario(rig, sdk):
    worker, refunds = rig.worker(sdk), [] if CONTROL else [shop.card("refund", 80, key="noise", caught=True)]
    worker.must(sdk, "hold", shop.card("hold", 300))
    calls = *refunds, shop.card("charge", 220, if_differs="replace")
    is_done = any(worker.run(sdk, "pay", *calls)["ok"] for _ in range(3))
    if (paid := rig.shop.paid(sdk)) != 220 or not is_done:
        return f"it is {'done' if is_done else 'unfinished'}, with {paid} paid and {len(rig.listed(sdk))} listed"


main(in_each(SDKS, scenario))
