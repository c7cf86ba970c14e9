#!/usr/bin/env python3
"""A TypeScript worker begins a step of one call, and serves its fencing provider 1 ms later. The provider's reply is lost.

The control serves the provider first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    def lose_the_reply(_):
        rig.shop.after = lambda _: None
        raise ConnectionError

    rig.ts("late_serve", "deploy").expect("ended")
    rig.shop.after = lose_the_reply
    worker = rig.ts("late_serve", "before" if CONTROL else "after")
    worker.expect("ended")
    print(*worker.said, sep="\n")
    rooms = need([room["what"] for room in rig.shop.standing("trip", "book")], "nothing was booked")
    if len(rooms) > 1:
        return f"one slot has the rooms {rooms}; the first call was told {worker.expect('first').get('code')}, and {len(rig.listed())} claims are listed"


main(scenario)
