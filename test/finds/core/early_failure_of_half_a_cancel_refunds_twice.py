"""A sale of 300 and an added 100 is cancelled by two refunds, and that of 100 fails. The bank's event overtakes the
worker's CANCELLED. 100 is still paid, and a second cancellation must be told so.

In the control the event comes second."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    t.begin("pay")
    charge = t.make(PAY, 300, "CHARGE")
    t.make(PAY, 100, "ADD", key="minibar")
    t.finish()
    t.begin("call-off")
    t.resolve(charge, "CANCEL")
    chore = t.chore("CANCEL")
    if not CONTROL:
        t.due(t.report(charge, "UNDO_FAILED", amount=100), "ok")
    t.settle(chore, "CANCELLED")
    t.due(t.report(charge, "UNDO_FAILED", amount=100), "ok")
    paid, _ = t.money()
    t.begin("call-off")
    t.cancel(charge)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return told != 100, f"the bank had 100 and the ledger {paid}; the next cancel refunded {told}; listed: {t.listed()}"


main(scenario)
