"""A step holds 32 travellers' cards, books a room of 300 and dies. Its retry chooses one of 900, and pays first.
That must be DRIFT, since it still owes the room.

The control has 31 holds."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    first = api.begin("trip", "book")
    for n in range(31 if plain.CONTROL else 32):
        api.make(first, plain.intent("deposit", f"traveller-{n}"), 50, "HOLD")
    api.make(first, plain.intent("lodging"), 300)
    charge = plain.gist(api.claim(api.begin("trip", "book"), plain.intent("payment"), 900, "CHARGE"))
    return charge != "DRIFT", f"the charge of 900 was {charge}"


plain.main(scenario)
