"""A step books the Savoy. A deposit of 50 with no needs is declined, so it charges the room's total to an Amex. A swap of that for a
Visa is declined too, so it takes the Inn. It fails twice after that, and its third attempt makes the same calls.
With --later there is no deposit, and a replacement of the charge by one for the Inn is declined at the end.

Right: each retry is told of each decline, and the Savoy and the Inn are booked once. The control leaves that one call out."""

import contextlib
import sys

from kit import CONTROL, Trip, il, main

LATER = "--later" in sys.argv


def scenario(rig):
    rig.shop.declines, trip, told = lambda call: call["what"] in ("deposit", "visa", "diners"), Trip(rig), []

    def charge(attempt, card, amount, **options):
        with contextlib.suppress(il.NotPerformed):
            trip.call(attempt, "payment", "charge", card, amount, **options)

    def work(attempt):
        room = [il.Intent("lodging")]
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="swap")
        if not CONTROL and not LATER:
            charge(attempt, "deposit", 50)
        charge(attempt, "amex", il.total, needs=room, if_differs="swap")
        charge(attempt, "visa", il.total, needs=room, if_differs="swap")
        trip.call(attempt, "lodging", "book", "inn", 210, if_differs="swap")
        if not CONTROL and LATER:
            charge(attempt, "diners", il.total, needs=room, if_differs="replace")

    for _ in range(3):
        try:
            trip.fail_after("book", work)
        except il.Refused as error:
            told.append(type(error).__name__)
    made = [call["what"] for purpose in ("book", "charge") for call in rig.shop.made(trip.task, purpose)]
    if told or made != ["savoy", "inn", "amex"]:
        return f"its retries were {told}, and the providers made {made}"


main(scenario)
