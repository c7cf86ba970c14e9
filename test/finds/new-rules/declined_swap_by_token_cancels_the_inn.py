"""A room of 300 is paid. A step takes the Savoy, and swaps the charge, by its token, for the new total on a Visa. That is declined,
so it takes the Inn. It fails twice after that, and its third attempt makes the same calls.

Right: each retry is told of the decline, and the Savoy and the Inn are booked once. In the control the swap names no token."""

import contextlib

from kit import CONTROL, Trip, il, main


def scenario(rig):
    rig.shop.declines, trip, got, told = lambda call: call["what"] == "visa", Trip(rig), {}, []
    room = [il.Intent("lodging")]

    def book(attempt):
        trip.call(attempt, "lodging", "book", "ritz", 300)
        got["charge"] = trip.call(attempt, "payment", "charge", "amex", il.total, needs=room)

    def change(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        how = {"if_differs": "swap", "replaces": None if CONTROL else got["charge"]}
        try:
            trip.call(attempt, "payment", "charge", "visa", il.total, needs=room, **how)
        except il.LedgerError as error:
            told.append(type(error).__name__)
            if not isinstance(error, il.NotPerformed):
                raise
        trip.call(attempt, "lodging", "book", "inn", 210, if_differs="replace")

    trip.run("book", book)
    for _ in range(3):
        with contextlib.suppress(il.Refused):
            trip.fail_after("change", change)
    rooms = [call["what"] for call in rig.shop.made(trip.task, "book")]
    if rooms != ["ritz", "savoy", "inn"]:
        return f"the Visa was {told}, and the hotels booked {rooms}"


main(scenario)
