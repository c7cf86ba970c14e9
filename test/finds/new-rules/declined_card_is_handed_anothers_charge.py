"""A step books the Savoy and charges its total. A swap of that for a Visa is declined. The step adds
a night, charges the new total to an Amex, takes the Ritz and fails. Its retries make the same calls.

Right: each is told that the Visa was declined, and nothing is made again. In the control it adds no night."""

from kit import CONTROL, Trip, il, main


def scenario(rig):
    rig.shop.declines, trip, told = lambda call: call["what"] == "visa", Trip(rig), []

    def charge(attempt, card, how):
        needs = [il.Intent("lodging")]
        return trip.call(attempt, "payment", "charge", card, il.total, needs=needs, if_differs=how)

    def work(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="swap")
        charge(attempt, "diners", "replace")
        try:
            charge(attempt, "visa", "swap")
            told.append("handed")
        except il.NotPerformed:
            told.append("declined")
        if not CONTROL:
            trip.call(attempt, "lodging", "add", "night", 100, key="night")
        charge(attempt, "amex", "replace")
        trip.call(attempt, "lodging", "book", "ritz", 300, if_differs="swap")

    for _ in range(3):
        try:
            trip.fail_after("book", work)
        except il.Refused as error:
            told.append(type(error).__name__)
    made = [call["what"] for purpose in ("book", "charge") for call in rig.shop.made(trip.task, purpose)]
    if told != ["declined"] * 3 or made != ["savoy", "ritz", "diners", "amex"]:
        return f"its attempts were told {told}, and the providers made {made}"


main(scenario)
