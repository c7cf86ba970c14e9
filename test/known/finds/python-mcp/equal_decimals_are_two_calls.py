"""Python SDK: `Decimal("300")` and `Decimal("300.0")` are equal, but their requests differ.

A tool takes a Pydantic model with a `Decimal` price, and has `if_differs="replace"`. An attempt's model writes 300, and
the attempt ends unfinished. The retry's model writes 300.0, and Pydantic gives an equal argument.

Right (K7; CHANGELOG 0.3.0, "`300.0` for `300` make no difference"): the retry is handed the room, and nothing is
cancelled. In the control the price is a `float`."""

import json
import sys
from decimal import Decimal
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk("pydantic")
import intentledger as il
import pydantic


class Stay(pydantic.BaseModel):
    price: float if rig.CONTROL else Decimal


def scenario():
    made, cancelled = {}, []
    hotel = il.Provider(
        "hotel",
        check=il.checks.fencing(lambda claim: made.get(claim.token)),
        cancel=lambda claim: cancelled.append(claim.token) or il.Finding("cancelled"),
    )

    @il.protect(provider=hotel, intent=il.Intent("lodging"), if_differs="replace")
    def book(grant, stay: Stay):
        return made.setdefault(grant.token, "a room")

    first, second = (Stay(**json.loads(text)) for text in ('{"price": 300}', '{"price": 300.0}'))
    rig.need(first == second, "the arguments are not equal")
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(hotel)
        ledger.serve(hotel)
        with ledger.begin("trip", "book"):  # It ends unfinished.
            book(first)
        ledger.run("trip", "book", lambda _: book(second))
    if cancelled:
        return f"an equal call cancelled the room and booked again: {len(made)} bookings, {len(cancelled)} cancelled"


rig.main(scenario)
