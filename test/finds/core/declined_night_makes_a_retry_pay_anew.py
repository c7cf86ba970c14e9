"""C707. A step books a room, and goes on without a further night that is declined. Its Visa is declined, so it charges an Amex, and
then fails. Its retry makes the same calls, and meets the same declines. With --swap the first decline is of a swap for a suite.

Right: the Amex is charged once. In the control the step asks for no night or suite."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)
    rig.shop.declines = lambda call: call["what"] in ("night", "suite", "visa")

    def work(attempt):
        trip.call(attempt, "lodging", "book", "savoy", 450)
        with contextlib.suppress(il.NotPerformed):
            if not CONTROL and "--swap" in sys.argv:
                trip.call(attempt, "lodging", "book", "suite", 900, if_differs="swap")
            elif not CONTROL:
                trip.call(attempt, "lodging", "add", "night", 100, key="night-4")
        terms = dict(needs=[il.Intent("lodging")], if_differs="replace")
        try:
            trip.call(attempt, "payment", "charge", "visa", il.total, **terms)
        except il.NotPerformed:
            trip.call(attempt, "payment", "charge", "amex", il.total, **terms)

    trip.fail_after("book", work)
    trip.ledger.run("trip", "book", work, patience=5, allow_undone=True)
    if (charges := len(rig.shop.made("trip", "charge"))) != 1:
        return f"the Amex was charged {charges} times, and refunded in between; listed: {trip.listed()}"


main(scenario)
