"""A step pays for a room with cancel_on_loss, books a flight and dies. Its retry replaces the charge with another
amount for both. The old charge may be refunded only if the new one is then granted.

The control's first charge has no cancel_on_loss."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM, FLIGHT, PAYMENT = map(plain.intent, ("lodging", "flight", "payment"))


def scenario(api):
    book = api.begin("trip", "book")
    api.make(book, ROOM, 300)
    api.must("Finish", attempt=book)
    first = api.begin("trip", "pay")
    old = api.make(first, PAYMENT, 300, "CHARGE", needs=[{"intent": ROOM}], cancel_on_loss=not plain.CONTROL)
    api.make(first, FLIGHT, 200)
    retry = api.begin("trip", "pay")
    anew = {"needs": [{"intent": ROOM}, {"intent": FLIGHT}], "if_differs": "IF_DIFFERS_REPLACE", "claim_id": "anew"}
    answer = plain.gist(api.claim(retry, PAYMENT, 520, "CHARGE", **anew))
    if answer == "UNRESOLVED":
        api.settle(api.chore(), "CANCELLED")
        answer = plain.gist(api.claim(retry, PAYMENT, 520, "CHARGE", **anew))
    base = plain.state(api.find(old))
    return base != "COMMITTED" and answer != "granted", f"the old charge is {base}, and the new one {answer}"


plain.main(scenario)
