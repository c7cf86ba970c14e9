"""The cancellation of a charge of 300 fails, so support refunds 200 by hand, and the webhook reports that. 100 is paid,
and a second cancellation must be told so.

In the control support's refund comes before the first cancellation."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    if CONTROL:
        t.due(t.report(charge, "CONFIRMED", "REFUND", "re_hand", amount=200), "ok")
    t.begin("call-off")
    t.cancel(charge)
    t.due(t.report(charge, "UNDO_FAILED"), "ok")
    t.due(t.report(charge, "CONFIRMED", "REFUND", "re_hand", amount=200), "ok")
    paid, _ = t.money()
    t.begin("call-off")
    t.cancel(charge)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return told != 100, f"the bank had 100 and the ledger {paid}; the next cancel refunded {told}; listed: {t.listed()}"


main(scenario)
