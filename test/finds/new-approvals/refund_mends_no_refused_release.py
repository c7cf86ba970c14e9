#!/usr/bin/env python3
"""A TypeScript step gives a payment of 300 back. It tries to release it, which is CONFLICT since it is a charge and no
hold. It catches that, and refunds all of it.

Right: the step finishes. The control asks for no release."""

from kit import CONTROL, main, shop


def scenario(rig):
    worker = rig.worker("ts")
    worker.must("trip", "pay", shop.card("charge", 300))
    calls = *([] if CONTROL else [shop.card("release", caught=True)]), shop.card("refund", 300, key="all")
    tries = [worker.run("trip", "give-back", *calls) for _ in range(3)]
    if not tries[-1]["ok"]:
        return f"with {rig.shop.paid('trip')} left paid, each try is {tries[-1]['error']:.130}"


main(scenario)
