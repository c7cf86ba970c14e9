"""A step moves a paid room, and adds the exact rise. In between, another books a flight, and adds its price with no needs. In the control it names the flight."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def when_a_flight_is_paid_in_between(t):
    paid_room(t)
    fly = meanwhile(t, "fly", t.book(FLIGHT, 200), t.pay("add", 200, *[FLIGHT] * CONTROL, key="fly"))
    t.step("move", t.book(ANN, 450), fly, t.pay("add", 150, ANN, key="rise"))


main(lambda ledger: tell(ledger, [when_a_flight_is_paid_in_between], troubled))
