"""A step charges 300, and tries two hotels in turn. If both refuse, it cancels the charge and raises. Both are full at
first, and have room at the retry, which runs the same code.

Right: the retry ends with a room and 300 paid. The control has no first attempt."""

import contextlib

from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)

    def work(attempt):
        charge = trip.call(attempt, "payment", "charge", "visa", 300)
        for hotel in "ritz", "savoy":
            with contextlib.suppress(il.NotPerformed):
                return [charge.receipt, trip.call(attempt, "lodging", "book", hotel, 300).receipt]
        attempt.cancel(charge.token, rollback=True)
        raise LookupError("no room")

    if not CONTROL:
        rig.shop.declines = lambda call: call["purpose"] == "book"
        with contextlib.suppress(LookupError):
            trip.run("arrange", work)
        rig.shop.declines = lambda call: False
    try:
        result = trip.run("arrange", work)
    except il.Stale as refusal:
        return f"the retry has failed: {refusal}"
    if trip.paid() != 300:
        return f"the step has finished with {result}, and {trip.paid()} is paid; listed: {trip.listed()}"


main(scenario)
