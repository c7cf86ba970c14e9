"""Python: a tool takes `price: float`. The first attempt's model writes 300, and the attempt fails after booking.
The retry's model writes 300.0, so the arguments are equal in Python, in JSON Schema and in the TypeScript SDK. The
tool has `if_differs="swap"`, as in trips.md, and the hotel keeps 50 of a cancelled room.

Right: "the same call again is handed the existing effect with no call". The control writes 300 twice."""

import json

from lib.pysdk import rig

rig.with_sdk()
import intentledger as il

rooms, fees = {}, []


def cancel(claim):
    fees.append(50)
    return il.Finding("cancelled", amount=50)


hotel = il.Provider(
    "hotel", check=il.checks.lookup(lambda claim: rooms.get(claim.token)), cancel=cancel, late_call_bound=60
)


@il.protect(provider=hotel, intent=il.Intent("lodging"), amount=lambda price: round(price * 100), if_differs="swap")
def book(grant, name: str, price: float):
    rooms[grant.token] = f"{name}, room {len(rooms) + 1}"
    return rooms[grant.token]


def scenario():
    first, again = (
        json.loads(f'{{"name": "Harbour", "price": {price}}}') for price in ("300", "300" if rig.CONTROL else "300.0")
    )
    rig.need(first == again, "the arguments are not equal")
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(hotel)
        ledger.serve(hotel)
        with ledger.begin("trip-9", "hotel"):
            book(**first)
        told = ledger.run("trip-9", "hotel", lambda _: book(**again), patience=15)
    if len(rooms) > 1:
        return (
            f"the retry with equal arguments returned {told!r}: bookings {list(rooms.values())}, cancellation "
            f"fees {fees}"
        )


rig.main(scenario)
