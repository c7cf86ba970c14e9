#!/usr/bin/env python3
"""A TypeScript step books a room and a flight in parallel, and each asks in its guard.
By the yes, the flight's quote has risen from 200 to 900.

Right: the flight is not booked. In the control it is the room that rises."""

from lib.rig import main


def scenario(rig):
    rig.ts("plain", "two_guards").expect("ended")
    if any(sale["amount"] == 900 for sale in rig.shop.standing("trip", "book")):
        return "a yes to 200 has booked for 900"


main(scenario)
