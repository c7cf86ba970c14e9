#!/usr/bin/env python3
"""A step books a flight of 200 and asks whether to pay. Another step then books the trip's first room, of 900.
The yes comes, and the charge pays the total of the flight and the room.

Right: the charge is stale. In the control a room for another guest already stood at the question."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FLIGHT, ROOM, book, card


def scenario(rig, sdk):
    worker, flight = rig.worker(sdk), book("LH 1", 200, FLIGHT)
    if CONTROL:
        worker.must(sdk, "bob", book("Harbour", 300, ROOM | {"subject": "bob"}))
    approval = worker.run(sdk, "pay", flight, {"pause": "pay?"})["approval"]
    worker.must(sdk, "ann", book("Ritz", 900, ROOM | {"subject": "ann"}))
    worker.run(sdk, "pay", flight, card("charge", "total", needs=[FLIGHT, ROOM]), approval=approval)
    if paid := rig.shop.paid(sdk):
        return f"a yes from when the trip cost 200 has paid {paid}"


main(in_each(SDKS, scenario))
