"""A room of 300 and a flight of 200 stand. A step charges the total of the room, named by its token, and fails.
Its retry charges the total of both tokens, with `replace`.

Right: 500 is paid. The control names the needs by intent."""

from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip, needs = Trip(rig), []
    for kind, price in ("lodging", 300), ("flight", 200):
        token = trip.run(kind, lambda a, kind=kind, price=price: trip.call(a, kind, "book", kind, price).token)
        needs.append(il.Intent(kind) if CONTROL else token)

    def pay(attempt, needs):
        return trip.call(attempt, "payment", "charge", "visa", il.total, needs=needs, if_differs="replace").differs

    trip.fail_after("pay", lambda attempt: pay(attempt, needs[:1]))
    differs = trip.run("pay", lambda attempt: pay(attempt, needs))
    if trip.paid() != 500:
        return f"the step has finished with {trip.paid()} of 500 paid; differs: {differs}; listed: {trip.listed()}"


main(scenario)
