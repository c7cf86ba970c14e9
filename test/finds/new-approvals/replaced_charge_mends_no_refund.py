#!/usr/bin/env python3
"""A step's refund is more than was paid, and is CONFLICT. The step catches that, and replaces the charge with a smaller one.

Right: the step finishes. In the control it asks for no refund."""

from kit import CONTROL, in_each, main, shop


def scenario(rig, sdk):
    refunds = [] if CONTROL else [shop.card("refund", 400, key="noise", caught=True)]
    calls = shop.card("charge", 300), *refunds, shop.card("charge", 100, if_differs="replace")
    worker = rig.worker(sdk)
    tries = [worker.run(sdk, "pay", *calls) for _ in range(2)]
    if not tries[-1]["ok"]:
        return f"each try is {tries[-1]['error']:.60}, after {len(rig.shop.made(sdk, 'charge'))} charges"


main(in_each(("ts", "go"), scenario))
