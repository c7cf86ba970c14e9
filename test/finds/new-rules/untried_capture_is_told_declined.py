"""A step books the Savoy, its capture of the room's total is declined, it takes the Inn, and it fails. Its retries book the Savoy
and capture a tenth of the total, which no bank has declined.

Right: one of four retries finishes. In the control the first attempt tries no capture."""

import contextlib

from kit import CONTROL, Trip, il, main


def scenario(rig):
    rig.shop.declines, trip = lambda call: call["what"] == "all", Trip(rig)
    room, told = [il.Intent("lodging")], []

    def first(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        if not CONTROL:
            with contextlib.suppress(il.NotPerformed):
                trip.call(attempt, "payment", "capture", "all", il.total, needs=room)
        trip.call(attempt, "lodging", "book", "inn", 210, if_differs="replace")

    def retry(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        trip.call(attempt, "payment", "capture", "deposit", lambda needs: il.total(needs) // 10, needs=room)

    trip.run("hold", lambda attempt: trip.call(attempt, "payment", "hold", "card", 900).token)
    trip.fail_after("book", first)
    for _ in range(4):
        try:
            trip.run("book", retry)
        except il.LedgerError as error:
            told.append(type(error).__name__)
    if not rig.shop.made(trip.task, "capture"):
        return f"the deposit was never tried: {told}; listed: {trip.listed()}"


main(scenario)
