"""A charge of 300 has 80 refunded, and is cancelled. The card is closed, so both refunds fail: first the 80, and then
the cancellation's 220. The bank has 300, and the next cancel must be told so.

In the control the two events come in the other order."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    refund = t.step("refund", PAY, 80, "REFUND", key="return-1")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    events = [(refund, "ENDED", 80), (charge, "UNDO_FAILED", 220)]
    for part, outcome, amount in events[:: -1 if CONTROL else 1]:
        t.due(t.report(part, outcome, amount=amount), "ok")
    t.begin("again")
    t.cancel(charge)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return told != 300, f"the second cancel refunded {told} of 300; the ledger has {t.money()[0]}; listed: {t.listed()}"


main(scenario)
