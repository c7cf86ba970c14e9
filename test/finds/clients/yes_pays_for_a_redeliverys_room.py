#!/usr/bin/env python3
"""A step books a flight of 200, and asks whether to pay. Its job is delivered again, and this time it also books
a room of 900 before it fails. The run with the yes keeps what it inherits, and pays the total.

Right: that is stale, since the person never saw the room. In the control another step books the room."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FAIL, FLIGHT, ROOM, book, card


def scenario(rig, sdk):
    worker, flight, room = rig.worker(sdk), book("LH1", 200, FLIGHT), book("Savoy", 900)
    approval = worker.run(sdk, "trip", flight, {"pause": "pay"})["approval"]
    worker.run(sdk, *(["room", room] if CONTROL else ["trip", flight, room, FAIL]))
    calls = flight, book("Inn", 300, if_differs="keep"), card("charge", "total", needs=[FLIGHT, ROOM])
    worker.run(sdk, "trip", *calls, approval=approval)
    if paid := rig.shop.paid(sdk):
        return f"a yes to a trip of 200 has paid {paid}; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
