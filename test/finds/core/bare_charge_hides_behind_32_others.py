"""A trip has 32 charges that name their flight, and one with no needs for a room. The room is cancelled, so that
charge must be listed.

The control has 31 other charges."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    book = api.begin("trip", "book")
    flight = api.make(book, plain.intent("flight"), 3200)
    for n in range(31 if plain.CONTROL else 32):
        api.make(book, plain.intent("payment", f"seat-{n}"), 100, "CHARGE", needs=[{"token": flight}])
    room = api.make(book, plain.intent("lodging"), 900)
    api.make(book, plain.intent("payment", "rooms"), 900, "CHARGE")
    api.must("Finish", attempt=book)
    drop = api.begin("trip", "drop")
    api.resolve(drop, room, "CANCEL")
    api.settle(api.chore(), "CANCELLED")
    api.must("Finish", attempt=drop)
    listed = api.listed("trip")
    return not listed, f"900 stays paid for a room that has gone; listed: {listed}"


plain.main(scenario)
