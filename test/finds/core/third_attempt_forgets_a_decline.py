"""C712. A step books the Savoy, its Visa is declined for the room's total, it takes the Inn, and it fails. The second attempt makes those
calls, pays with an Amex, and fails too. Later attempts make all four calls.

Right: the Inn is booked once, and the Amex is charged once. In the control the second attempt fails before it pays."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip, terms = Trip(rig), dict(needs=[il.Intent("lodging")], if_differs="replace")
    rig.shop.declines = lambda call: call["what"] == "visa"

    def work(attempt, pays=True):
        trip.call(attempt, "lodging", "book", "savoy", 450, if_differs="replace")
        try:
            trip.call(attempt, "payment", "charge", "visa", il.total, **terms)
        except il.NotPerformed:
            trip.call(attempt, "lodging", "book", "inn", 210, if_differs="replace")
            if pays:
                trip.call(attempt, "payment", "charge", "amex", il.total, **terms)

    trip.fail_after("book", lambda attempt: work(attempt, False))
    trip.fail_after("book", lambda attempt: work(attempt, not CONTROL))
    for _ in range(3):
        try:
            trip.run("book", work)
            break
        except il.Refused as refusal:
            print(repr(refusal))
    if (made := [call["what"] for call in rig.shop.calls.values()]) != ["savoy", "inn", "amex"]:
        return f"the providers made {made}; listed: {trip.listed()}"


main(scenario)
