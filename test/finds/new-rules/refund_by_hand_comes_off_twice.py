"""Support refunds 80 of 300. Before its event has come, a step cancels the charge, and the bank refunds the 220 that are left.
That refund fails, and UNDO_FAILED says 220, as the manual asks. A step then cancels again.

Right: that cancellation is told 220. In the control the event comes before the first cancellation."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    def event():
        t.due(t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=80, receipt=encoded("re_1")), "ok")

    t.own_provider()
    charge = t.step("pay", PAY, 300, "CHARGE")
    if CONTROL:
        event()
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    if not CONTROL:
        event()
    t.due(t.report(charge, "UNDO_FAILED", amount=220, receipt=encoded("re_2")), "ok")
    paid = t.money()[0]
    t.begin("cancel again")
    told = t.cancel_again(charge)
    return (
        told not in (220, None),
        f"the bank had 220, and the ledger {paid}; the cancellation was told {told}; listed: {t.listed()}",
    )


main(scenario)
