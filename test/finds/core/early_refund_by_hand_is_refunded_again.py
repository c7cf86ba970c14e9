"""The cancellation of a charge of 300 fails, and support refunds 200 by hand. The event of that refund overtakes the
one of the failure. The next cancel must be told that 100 is paid.

In the control the events come in order."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    if not CONTROL:
        t.report(charge, "CONFIRMED", "REFUND", "re_2", amount=200)
    t.due(t.report(charge, "UNDO_FAILED", receipt=encoded('{"id":"re_1"}')), "ok")
    t.due(t.report(charge, "CONFIRMED", "REFUND", "re_2", amount=200), "ok")
    t.begin("again")
    t.cancel(charge)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return told != 100, f"the second cancel refunded {told} of 100; listed: {t.listed()}"


main(scenario)
