"""A charge of 300 has no needs, and 20 is refunded. A charge of 450 replaces it, and is granted whole. The refund is
asked for again. It must be CONFLICT or a new call, and not be told that it is made while 450 is paid.

In the control the charges have needs, so the new one takes the refund off."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    needs = FOR_ROOMS if CONTROL else []
    t.step("hotel", ROOM, 300)
    t.step("pay", PAY, 300, "CHARGE", needs=needs)
    t.step("refund", PAY, 20, "REFUND", key="noise")
    t.begin("change")
    t.make(ROOM, 450, differs="REPLACE")
    t.make(PAY, 450, "CHARGE", needs=needs, differs="REPLACE")
    told = gist(t.claim(PAY, 20, "REFUND", key="noise"))
    finish, (paid, _) = gist(t.act("Finish")), t.money()
    return (
        told == "ok" and paid != 430,
        f"the refund is {told}, the finish {finish}, and {paid} is paid; listed: {t.listed()}",
    )


main(scenario)
