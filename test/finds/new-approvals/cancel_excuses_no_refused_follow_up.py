#!/usr/bin/env python3
"""A step's refund of 350 from a charge of 300 is CONFLICT, and so is an addition to a hold. The step catches that, and
cancels the sale.

Right: the step finishes, since such a call is "excused once its step has cancelled that sale". The control makes no such call."""

from kit import CONTROL, SDKS, in_each, main, shop


def scenario(rig, sdk):
    worker, wrong = rig.worker(sdk), []
    for sale, purpose in ("charge", "refund"), ("hold", "add"):
        misfits = [] if CONTROL else [shop.card(purpose, 350, key="bar", caught=True)]
        if not (end := worker.run(f"{sdk}-{sale}", "pay", shop.card(sale, 300), *misfits, {"cancel": 0}))["ok"]:
            wrong.append(f"after a cancelled {sale}, {end['error']:.12}")
    return ", and ".join(wrong)


main(in_each(SDKS, scenario))
