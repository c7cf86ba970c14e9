"""A step books the Savoy, and charges its total to an Amex. It replaces that charge with one on a Visa,
which is declined. It takes the Inn and fails. Its retry makes the same calls. With --refund, 17 of the Amex is refunded first.

Right: the retry is told that the Visa was declined. In the control it keeps the Savoy."""

import sys

from kit import CONTROL, Trip, il, main


def scenario(rig):
    rig.shop.declines, trip, told = lambda call: call["what"] == "visa", Trip(rig), []

    def work(attempt):
        options = {"needs": [il.Intent("lodging")], "if_differs": "replace"}
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        trip.call(attempt, "payment", "charge", "amex", il.total, **options)
        if "--refund" in sys.argv:
            trip.call(attempt, "payment", "refund", "noise", 17, key="noise")
        try:
            trip.call(attempt, "payment", "charge", "visa", il.total, **options)
            told.append("handed")
        except il.LedgerError as error:
            told.append(type(error).__name__)
        if not CONTROL:
            trip.call(attempt, "lodging", "book", "inn", 210, if_differs="swap")

    for _ in range(2):
        trip.fail_after("book", work)
    if told != ["NotPerformed"] * 2:
        return f"the Visa was {told}, and {trip.paid()} is paid"


main(scenario)
