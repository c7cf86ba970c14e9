"""A second step cancels a room that has already gone, and is told that it has. The cancellation is then reported as
failed. A late copy of that step's request must change nothing.

In the control the copy is of the first step's request."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, state
from story import ROOM, main


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    t.begin("cancel")
    t.cancel(room)
    if not CONTROL:
        t.finish()
        t.begin("second")
        t.due(t.resolve(room, "CANCEL"), "ok")
    t.report(room, "UNDO_FAILED")
    t.act("Resolve", token=room, resolution="RESOLUTION_CANCEL", seq=t.seq)
    now = state(t.find(room))
    return now != "DUPLICATE", f"after the copy, the room is {now}"


main(scenario)
