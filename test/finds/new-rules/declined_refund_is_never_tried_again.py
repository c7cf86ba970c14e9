"""A step refunds two returns of one charge, and raises at its end if either failed. The bank declines the first refund once.
With --twice the step asks again at once for a refund that it was told is declined.

Right: one of four retries makes that refund, or something is listed. In the control the second refund is the one declined."""

import sys

from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip, told = Trip(rig), []
    rig.shop.declines = lambda call: call["what"] == ("hat" if CONTROL else "shoes") and not told

    def refund(attempt, key, amount):
        try:
            trip.call(attempt, "payment", "refund", key, amount, key=key)
        except il.LedgerError as error:
            return error

    def work(attempt):
        errors = []
        for call in ("shoes", 80), ("hat", 30):
            error = refund(attempt, *call)
            errors.append(refund(attempt, *call) if error and "--twice" in sys.argv else error)
        if error := next(filter(None, errors), None):
            raise error

    trip.run("pay", lambda attempt: trip.call(attempt, "payment", "charge", "visa", 300).token)
    for _ in range(5):
        try:
            trip.run("returns", work)
        except il.LedgerError as error:
            told.append(type(error).__name__)
    if trip.paid() != 190 and not trip.listed():
        return f"{trip.paid()} is paid, and nothing is listed; the attempts were {told}"
    print(f"{trip.paid()} is paid, after {told}; listed: {trip.listed()}")


main(scenario)
