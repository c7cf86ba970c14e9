#!/usr/bin/env python3
"""A step asks for a stay with no night, and catches the error. It then books a flight.

Right: the step is unmet, as it is in Go. The control books no flight."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import FLIGHT, ROOM, book


def scenario(rig, sdk):
    room = book("Harbour", 300, ROOM | {"span": [5, 5]}, caught=True)
    if rig.worker(sdk).run(sdk, "book", room, *([] if CONTROL else [book("LH 1", 200, FLIGHT)]))["ok"]:
        return f"the step has finished with no room, and {len(rig.listed(sdk))} claims are listed"


main(in_each(SDKS, scenario))
