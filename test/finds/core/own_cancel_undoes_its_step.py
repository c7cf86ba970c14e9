"""A step is handed a room. Another has 20 of it refunded and dies, so that refund is FOUND. The first then cancels the
room to book other nights. Either the cancel must be refused, or the new room granted.

In the control the refund never happened."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import ROOM, main


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    goodwill, mover = t.begin("goodwill"), t.begin("move")
    t.due(t.claim(ROOM, 300), "ok")
    t.attempt = goodwill
    t.grant(ROOM, 20, "REFUND", key="noise")
    t.act("Release")
    t.work("CHECK", "BARRED" if CONTROL else "EXISTS")
    t.attempt = mover
    if (told := gist(t.resolve(room, "CANCEL"))) != "UNRESOLVED":
        return False, f"the cancel is {told}, and the room stays"
    t.work("CANCEL", "CANCELLED")
    t.due(t.resolve(room, "CANCEL"), "ok")
    told = gist(t.claim(intent("lodging", "ann", (8, 11)), 300))
    t.act("Release")
    return (
        told != "granted",
        f"the room is cancelled, the new one is {told}, and a retry {gist(t.try_begin('move'))}; listed: {t.listed()}",
    )


main(scenario)
