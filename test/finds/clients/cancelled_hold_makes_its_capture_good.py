#!/usr/bin/env python3
"""A step books a room of 300 and holds 500. Its capture is declined, so it cancels the hold, and apologises.

Right: the step is unmet, or the room is listed. The control leaves the hold."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card
from lib.worker import connect, perform

import intentledger as il


def scenario(rig):
    def work(attempt):
        try:
            for call in book("Harbour", 300), card("hold", 500, needs=[ROOM]), card("capture", 300):
                perform(attempt, "trip", call)
        except il.NotPerformed:
            if not CONTROL:
                attempt.cancel(rig.shop.made("trip", "hold")[0]["token"])
            return "Sorry, your card was declined."

    rig.shop.declines = lambda call: call["purpose"] == "capture"
    with suppress(il.Unmet):
        result = connect().run("trip", "book", work)
        if not rig.listed("trip"):
            return f"the step has finished with {result!r}, its room is unpaid, and nothing is listed"


main(scenario)
