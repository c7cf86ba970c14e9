#!/usr/bin/env python3
"""A Go step books a room and a flight in parallel, and each pauses in its guard. In some trips both get the one approval.
By the yes, both quotes have risen from 200 to 900.

Right: nothing is booked in those trips. In the control the step books only the room."""

from lib.rig import CONTROL, main
from lib.shop import FLIGHT, ROOM, book


def calls(cents):
    return [book("quoted", cents, intent, guard="trip") for intent in ([ROOM] if CONTROL else [ROOM, FLIGHT])]


def scenario(rig):
    worker, asked, wrong = rig.worker("go"), 0, 0
    for trip in (f"trip-{n}" for n in range(200)):
        approvals = set(worker.answer(worker.start(trip, "book", *calls(200), together=True))["approvals"])
        if len(approvals) == 1 and (approval := approvals.pop()):
            worker.answer(worker.start(trip, "book", *calls(900), together=True, approval=approval))
            asked, wrong = asked + 1, wrong + bool(rig.shop.standing(trip, "book"))
    if wrong:
        return f"a yes to 200 has booked for 900 in {wrong} of {asked} trips"


main(scenario)
