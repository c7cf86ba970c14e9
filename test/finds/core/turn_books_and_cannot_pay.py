"""A turn books Bob's room, and pays for all rooms. Ann's was changed by another step after this one began, so the
charge is STALE. OpenTurn must say so, and withhold the room.

In the control Ann's room changes before this step begins."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ANN, BOB = (plain.intent("lodging", who) for who in ("ann", "bob"))


def scenario(api):
    book = api.begin("trip", "ann")
    api.make(book, ANN, 300)
    step = None if plain.CONTROL else api.begin("trip", "bob")
    api.make(book, ANN, 100, "ADD", {"key": "night"})
    api.must("Finish", attempt=book)
    charge = plain.intent("payment"), 600, "CHARGE", {"needs": [{"intent": plain.intent("lodging")}]}
    return api.turn(step or api.begin("trip", "bob"), (BOB, 300, "BOOK", {}), charge)


plain.main(scenario)
