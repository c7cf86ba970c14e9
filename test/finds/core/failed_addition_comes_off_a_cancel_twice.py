"""An addition of 100 to a charge of 300 fails. Before that event comes, a cancel is told 400, and refunds the 300 that
the bank has. Those 300 then fail. The next cancel must be told 300.

In the control the event comes before the cancel."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    sale = t.step("pay", PAY, 300, "CHARGE")
    bag = t.step("bag", PAY, 100, "ADD", key="bag")
    if CONTROL:
        t.report(bag, "ENDED")
    t.begin("cancel")
    t.cancel(sale)
    t.finish()
    t.report(bag, "ENDED")
    t.due(t.report(sale, "UNDO_FAILED", amount=300), "ok")
    t.begin("again")
    t.cancel(sale)
    told = int(t.last_chore["claim"]["part"].get("paid", 0))
    return told != 300 and not t.listed(), f"the second cancel refunded {told} of 300; listed: {t.listed()}"


main(scenario)
