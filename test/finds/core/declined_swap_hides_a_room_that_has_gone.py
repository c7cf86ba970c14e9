"""C711. A step books the Savoy, swaps it for the Inn, adds a night, and fails. Its retry is handed the Savoy, and tries a swap for the Ritz.
That is declined, so it adds the night, and has the Savoy's receipt as its result.

Right: the result names a room that stands, or the retry is refused, or something is listed. In the control the retry tries no swap."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, Trip, il, main


def scenario(rig):
    trip = Trip(rig)
    rig.shop.declines = lambda call: call["what"] == "ritz"

    def work(attempt, better):
        room = trip.call(attempt, "lodging", "book", "savoy", 450)
        with contextlib.suppress(il.NotPerformed):
            room = trip.call(attempt, "lodging", "book", better, 300, if_differs="swap") if better else room
        trip.call(attempt, "lodging", "add", "night", 100, key="night-4")
        return room.receipt

    trip.fail_after("book", lambda attempt: work(attempt, "inn"))
    try:
        result = trip.ledger.run(
            "trip", "book", lambda a: work(a, not CONTROL and "ritz"), patience=3, allow_undone=True
        )
    except il.Refused as refusal:
        return print(repr(refusal))
    if not rig.shop.sales[result["id"]]["stands"] and not trip.listed():
        return "the step finishes with the receipt of the Savoy, which is cancelled, and nothing is listed"


main(scenario)
