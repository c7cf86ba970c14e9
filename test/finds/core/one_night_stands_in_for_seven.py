"""A step cancels a stay of seven nights to replace it, and the new hotel declines. Another step books nights 7 and 8.
Six nights have no room, so the stay must still be LOST, or the retry must not finish. With --tip, a charge of 300
ends at the bank, and a tip of 5 must not end UNPAID.

In the control the later effect lies beside the old slot."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    if "--tip" in sys.argv:
        t.step("hotel", ROOM, 300)
        t.report(t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS), "ENDED")
        t.due(t.listed(), ["UNPAID"])
        t.step("tip", intent("tip" if CONTROL else "payment", "tip"), 5, "CHARGE")
        return not t.listed(), f"a room of 300 is unpaid; listed: {t.listed()}"
    week = intent("lodging", "ann", (1, 8))
    t.step("hotel", week, 700)
    t.begin("change")
    t.act("Fail", token=t.grant(week, 800, differs="REPLACE"), declined=True)
    t.act("Release")
    t.due(t.listed(), ["LOST"])
    t.step("airport", intent("lodging", "ann", (8 if CONTROL else 7, 9)), 100)
    t.begin("change")
    told = gist(t.act("Finish"))
    return told == "ok" and not t.listed(), f"six nights have no room; Finish is {told}; listed: {t.listed()}"


main(scenario)
