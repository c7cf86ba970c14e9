"""A lost dispute takes back a charge of 300, and is listed. A step charges another card for the room. That must pay
300, or the listing must stay.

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
    t.begin("again")
    terms = dict(differs="REPLACE", needs=FOR_ROOMS, request=encoded("amex"))
    if gist(t.claim(PAY, 300, "CHARGE", dry={}, **terms)) != "CONFLICT":
        t.make(PAY, 300, "CHARGE", **terms)
        t.finish()
    return t.money()[0] != 300 and not t.listed(), f"{t.money()[0]} of 300 is paid; listed: {t.listed()}"


main(scenario)
