"""A flight of 200 stands. A step books the Savoy, is declined the room's total on a Visa, takes the Inn and fails. Its retries
book the Savoy, and charge the Visa the total of only the flight, which the bank would accept.

Right: one of four retries charges 200. In the control the first attempt tries no charge."""

import contextlib

from kit import CONTROL, Trip, il, main


def scenario(rig):
    rig.shop.declines, trip, told = lambda call: call["what"] == "visa" and call["amount"] > 300, Trip(rig), []

    def first(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        if not CONTROL:
            with contextlib.suppress(il.NotPerformed):
                trip.call(attempt, "payment", "charge", "visa", il.total, needs=[il.Intent("lodging")])
        trip.call(attempt, "lodging", "book", "inn", 210, if_differs="replace")

    def retry(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        trip.call(attempt, "payment", "charge", "visa", il.total, needs=[il.Intent("flight")])

    trip.run("flight", lambda attempt: trip.call(attempt, "flight", "book", "ba117", 200).token)
    trip.fail_after("book", first)
    for _ in range(4):
        try:
            trip.run("book", retry)
        except il.LedgerError as error:
            told.append(type(error).__name__)
    if trip.paid() != 200:
        return f"the flight was never charged: {told}; listed: {trip.listed()}"


main(scenario)
