#!/usr/bin/env python3
"""A charge's guard asks about 300. After the yes that card is declined, and the step tries again at its new quote of 900.

Right: the 900 is stale. In the control the step goes straight to the 900."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import card


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["amount"] == 300
    worker, (approved, dearer) = rig.worker(sdk), (card("charge", cents, guard="pay") for cents in (300, 900))
    approval = worker.run(sdk, "pay", approved)["approval"]
    worker.run(sdk, "pay", *([] if CONTROL else [approved | {"caught": True}]), dearer, approval=approval)
    if paid := rig.shop.paid(sdk):
        return f"a yes to 300 has paid {paid}; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
