"""A live step only asks, by a dry claim, whether it could replace a room to which a later step has added a night.
The answer is UNDONE. A dry claim changes nothing, so the room must not be listed for a person.

The control leaves the dry claim out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))


def scenario(api):
    book = api.begin("trip", "book")
    api.make(book, ROOM, 300)
    api.must("Finish", attempt=book)
    curious, extend = api.begin("trip", "compare"), api.begin("trip", "extend")
    api.make(extend, ROOM, 100, "ADD", {"key": "night"})
    api.must("Finish", attempt=extend)
    if not plain.CONTROL:
        api.claim(curious, ROOM, 250, if_differs="IF_DIFFERS_REPLACE", dry={})
    listed = api.listed("trip")
    return listed, f"listed: {listed}"


plain.main(scenario)
