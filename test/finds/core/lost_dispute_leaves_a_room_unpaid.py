"""A room of 300 is paid, and the customer's bank takes all 300 back in a dispute. Something must be listed, or a new
charge must not be handed the old one.

In the control the bank reports that the charge has ended."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    if CONTROL:
        t.report(charge, "ENDED")
    else:
        t.report(charge, "CONFIRMED", "REFUND", "dp_1", amount=300, receipt=encoded('{"id":"dp_1","dispute":true}'))
    t.due(t.money()[0], 0)
    listed = t.listed()
    t.begin("again")
    again = gist(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS))
    return again == "ok" and not listed, f"nothing is paid; a new charge is {again}; listed: {listed}"


main(scenario)
