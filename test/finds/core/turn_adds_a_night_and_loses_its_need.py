"""A turn adds a night to a room, and pays for that room by its token. After the addition the token meets no need.
The turn must be refused whole, or be made whole.

The control needs the room by its intent."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann")


def scenario(api):
    step = api.begin("trip", "book")
    room = api.make(step, ROOM, 300)
    needs = {"needs": [{"intent": ROOM} if plain.CONTROL else {"token": room}]}
    return api.turn(step, (ROOM, 100, "ADD", {}), (plain.intent("payment"), 400, "CHARGE", needs))


plain.main(scenario)
