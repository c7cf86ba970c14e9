"""C708. A step books a room, is declined a further night, adds a late checkout instead, and fails. Its retries make the same calls.

Right: one of three retries finishes. In the control the first attempt fails before the late checkout."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)
    rig.shop.declines = lambda call: call["what"] == "night"

    def work(attempt, stops=False):
        trip.call(attempt, "lodging", "book", "savoy", 450)
        try:
            trip.call(attempt, "lodging", "add", "night", 100, key="night-4")
        except il.NotPerformed:
            if not stops:
                trip.call(attempt, "lodging", "add", "late checkout", 30, key="checkout")

    trip.fail_after("book", lambda attempt: work(attempt, CONTROL))
    for _ in range(3):
        try:
            return trip.ledger.run("trip", "book", work, patience=2, allow_undone=True)
        except il.LedgerError as error:
            told = repr(error)
    return f"every retry fails with {told}; listed: {trip.listed()}"


main(scenario)
