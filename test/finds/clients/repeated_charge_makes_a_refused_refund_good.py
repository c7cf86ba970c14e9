#!/usr/bin/env python3
"""A step charges 300, and catches the CONFLICT of a refund of 400. It then repeats its charge, which sends nothing.

Right: the step is UNMET, since no refund was made. The control does not repeat the charge."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import card


def scenario(rig, sdk):
    calls = card("charge", 300), card("refund", 400, key="r", caught=True), card("charge", 300)
    if rig.worker(sdk).run(sdk, "refund", *calls[: 2 if CONTROL else 3])["ok"]:
        return f"the step is done with {rig.shop.paid(sdk)} still paid, and {len(rig.listed(sdk))} are listed"


main(in_each(SDKS, scenario))
