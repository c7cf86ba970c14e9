"""A paid room of 300 ends. A step books one of 450 and adds 150. Later 20 is refunded, and then the room becomes one of
600. The price has never fallen, so the new charge must be granted 580.

In the control the first room is replaced, and does not end."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    if not CONTROL:
        t.report(room, "ENDED")
    t.begin("rebook")
    t.make(ROOM, 450, differs="REPLACE")
    t.make(PAY, 150, "ADD", key="dearer", needs=FOR_ROOMS)
    t.finish()
    t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("suite")
    t.make(ROOM, 600, differs="REPLACE")
    if gist(told := t.claim(PAY, 600, "CHARGE", needs=FOR_ROOMS, differs="REPLACE")) == "CONFLICT":
        return True, told["message"]
    t.make(PAY, 600, "CHARGE", needs=FOR_ROOMS, differs="REPLACE")
    return t.granted != 580, f"the charge is granted {t.granted}"


main(scenario)
