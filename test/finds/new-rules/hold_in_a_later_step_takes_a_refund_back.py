"""A room of 300 is charged, and 20 is refunded. A step cancels the charge and finishes. The next holds 500 on another card,
and captures the price of the room, which it needs.

Right: the capture is granted 280. In the control the hold needs the room too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.own_provider()
    t.step("book", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("drop the card")
    t.cancel(charge)
    t.finish()
    t.begin("pay anew")
    t.make(PAY, 500, "HOLD", needs=FOR_ROOMS if CONTROL else [])
    t.make(PAY, 300, "CAPTURE", needs=FOR_ROOMS, releases_rest=True)
    t.finish()
    return t.granted != 280 and not t.listed(), f"the capture was granted {t.granted}; listed: {t.listed()}"


main(scenario)
