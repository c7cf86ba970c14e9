"""A trip books a flight, a room that needs a flight, a transfer that needs the room, and a flight home that needs
the transfer. It pays for all. A close that cancels must undo all five, since the provider refuses nothing.

In the control the room names the outward flight by its subject."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def needs(*slots):
    return [{"intent": slot} for slot in slots]


def scenario(api):
    flight, room, transfer = map(plain.intent, ("flight", "lodging", "transfer"))
    out, home = plain.intent("flight", "out"), plain.intent("flight", "home")
    step = api.begin("trip", "book")
    api.make(step, out, 200)
    api.make(step, room, 300, needs=needs(out if plain.CONTROL else flight))
    api.make(step, transfer, 50, needs=needs(room))
    api.make(step, home, 210, needs=needs(transfer))
    api.make(step, plain.intent("payment"), 760, "CHARGE", needs=needs(flight, room, transfer))
    api.must("Finish", attempt=step)
    api.must("Review/CloseTask", task="trip", cancel=True, note="called off")
    while chore := api.chore(6):
        api.settle(chore, "CANCELLED")
    left = [claim["intent"]["kind"] for claim in api.standing("trip")]
    return left, f"left standing: {left}; listed: {api.listed('trip')}"


plain.main(scenario)
