"""A step charges for a room of 300, changes it to one of 210, and fails. Its retry repeats that, charges anew and adds -40.

Right: nothing is listed, as in the control, which has no first attempt."""

from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)
    trip.run("book", lambda attempt: trip.call(attempt, "lodging", "book", "ritz", 300).token)

    def pay(attempt, card):
        trip.call(attempt, "payment", "charge", card, il.total, needs=[il.Intent("lodging")], if_differs="replace")

    def start(attempt):
        pay(attempt, "visa")
        trip.call(attempt, "lodging", "book", "inn", 210, if_differs="replace")

    def whole(attempt):
        start(attempt)
        pay(attempt, "amex")
        trip.call(attempt, "payment", "add", "", -40, key="discount")

    if not CONTROL:
        trip.fail_after("change", start)
    trip.run("change", whole)
    if listed := trip.listed():
        return f"{trip.paid()} is paid, as is due, but this is listed: {listed}"


main(scenario)
