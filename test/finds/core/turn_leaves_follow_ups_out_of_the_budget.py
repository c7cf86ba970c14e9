"""On a budget of 500, a turn books a room of 300 and adds nights for 300. The addition cannot fit, so OpenTurn must
withhold the room.

The control books a second room in place of the addition."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ANN, BOB = (plain.intent("lodging", who) for who in ("ann", "bob"))
CARD = {"budget": "card"}


def scenario(api):
    api.must("SetTask", task="trip", budgets={"card": 500})
    second = (BOB, 300, "BOOK", CARD) if plain.CONTROL else (ANN, 300, "ADD", CARD)
    return api.turn(api.begin("trip", "book"), (ANN, 300, "BOOK", CARD), second)


plain.main(scenario)
