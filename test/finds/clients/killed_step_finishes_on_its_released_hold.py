#!/usr/bin/env python3
"""A step holds 900, finds no room to ask for, and releases the hold. Its process is killed before it can give up.
The retry holds 900, tries the Ritz, and falls back on the Savoy if that is refused.

Right: a retry that finishes has 900 held. In the control the first attempt fails, and is not killed."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FAIL, book, card


def scenario(rig, sdk):
    first, hold = rig.worker(sdk), card("hold", 900)
    first.answer(first.start(sdk, "arrange", hold, card("release"), FAIL if CONTROL else {"dies": True}, lease=2))
    hotels = [book(hotel, 300, if_differs="keep", caught=True) for hotel in ("Ritz", "Savoy")]
    if rig.worker(sdk).run(sdk, "arrange", hold, *hotels)["ok"] and (held := rig.shop.paid(sdk, "held")) != 900:
        return f"the step has finished with a room and {held} held; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
