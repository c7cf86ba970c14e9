"""Ann has 32 other stays. One step cancels her room and books later nights. Another, which had read the old room, asks to
cancel it. It must be told of the room that has taken its place, and not that the stay is cancelled.

In the control she has 30 other stays."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import ROOM, main


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    t.begin("commute")
    for night in range(10, 40 if CONTROL else 42):
        t.make(intent("lodging", "ann", (night, night + 1)), 100)
    t.finish()
    calls_off = t.begin("call-off")
    t.begin("move")
    t.cancel(room)
    t.make(intent("lodging", "ann", (100, 103)), 300)
    t.finish()
    told = gist(t.resolve(room, "CANCEL", attempt=calls_off))
    return told == "ok", f"the cancel is {told}, and the new room stands; listed: {t.listed()}"


main(scenario)
