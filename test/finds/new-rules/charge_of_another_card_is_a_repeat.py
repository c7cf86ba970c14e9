"""A step charges a deposit of a tenth of its room to a Visa, and fails. Its retry charges the whole price to an Amex,
with `replace`. The room has not changed.

Right: the Amex has paid 300. In the control the amounts are numbers, and not functions of the needs."""

from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)
    trip.run("book", lambda attempt: trip.call(attempt, "lodging", "book", "ritz", 300).token)

    def pay(attempt, card, amount):
        options = {"needs": [il.Intent("lodging")], "if_differs": "replace"}
        return trip.call(attempt, "payment", "charge", card, amount, **options).differs

    trip.fail_after("pay", lambda attempt: pay(attempt, "visa", 30 if CONTROL else lambda needs: il.total(needs) // 10))
    differs = trip.run("pay", lambda attempt: pay(attempt, "amex", 300 if CONTROL else il.total))
    if (paid := [(s["what"], s["paid"]) for s in rig.shop.standing("trip", "charge")]) != [("amex", 300)]:
        return f"the step has finished with {paid} paid; differs: {differs}; listed: {trip.listed()}"


main(scenario)
