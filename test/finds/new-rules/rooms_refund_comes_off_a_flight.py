"""A room of 300 is charged, and 20 is refunded. The firm then waives the rest: a step cancels the charge and finishes.
A later step holds 500, books a flight of 200, and captures that for the flight.

Right: the capture is granted 200, as a charge would be. In the control the hold comes after the flight, and needs it."""

import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / "checks" / folder) for folder in ("blackbox", "trips")]
from plain import CONTROL
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.own_provider()
    t.step("book", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("waive")
    t.cancel(charge)
    t.finish()
    t.begin("fly")
    if not CONTROL:
        t.make(PAY, 500, "HOLD")
    t.make(FLIGHT, 200)
    if CONTROL:
        t.make(PAY, 500, "HOLD", needs=[{"intent": FLIGHT}])
    t.make(PAY, 200, "CAPTURE", needs=[{"intent": FLIGHT}], releases_rest=True)
    t.finish()
    return t.granted != 200 and not t.listed(), f"the capture was granted {t.granted}; listed: {t.listed()}"


main(scenario)
