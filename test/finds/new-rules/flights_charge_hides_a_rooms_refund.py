"""A room's charge has a refund of 20, and a step cancels it. The flight is then charged. A later step replaces that charge with one
for the flight and the room. With --net, a hold is captured for the flight and then for the room, each less what its dry run shows.

Right: 480 is paid for the 500. In the control the flight is not paid for first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, intent
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main

FOR_FLIGHT = [{"intent": intent("flight")}]


def scenario(t):
    t.own_provider()
    t.step("room", ROOM, 300)
    t.step("flight", FLIGHT, 200)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("drop the card")
    t.cancel(charge)
    t.finish()
    if "--net" in sys.argv:
        t.begin("capture")
        t.make(PAY, 600, "HOLD")
        for price, needs in [(200, FOR_FLIGHT), (300, FOR_ROOMS)] if not CONTROL else [(500, FOR_FLIGHT + FOR_ROOMS)]:
            terms = dict(key=str(price), needs=needs, net=True)
            shown = t.claim(PAY, 0, "CAPTURE", dry={"needs_only": True}, **terms)
            t.make(PAY, price - int(shown.get("refunded", 0)), "CAPTURE", **terms)
        t.finish()
    else:
        if not CONTROL:
            t.step("pay the flight", PAY, 200, "CHARGE", needs=FOR_FLIGHT)
        t.step("pay both", PAY, 500, "CHARGE", "REPLACE", needs=FOR_FLIGHT + FOR_ROOMS)
    return t.money()[0] != 480 and not t.listed(), f"{t.money()[0]} is paid; listed: {t.listed()}"


main(scenario)
