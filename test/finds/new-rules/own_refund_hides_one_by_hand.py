"""Support refunds 80 of 300, and a cancellation then refunds the other 220. The event of the 220 comes before that of the 80.
The 220 fails, and UNDO_FAILED has its id and amount. A step then cancels again.

Right: that cancellation is told 220. In the control the two events come in order."""

import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / "checks" / folder) for folder in ("blackbox", "trips")]
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    t.own_provider()
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    events = [("re_2", 220), ("re_1", 80)]
    for name, amount in reversed(events) if CONTROL else events:
        t.due(t.report(charge, "CONFIRMED", "REFUND", name, amount=amount, receipt=encoded(name)), "ok")
    t.due(t.report(charge, "UNDO_FAILED", amount=220, receipt=encoded("re_2")), "ok")
    paid = t.money()[0]
    t.begin("cancel again")
    told = t.cancel_again(charge)
    return (
        told not in (220, None),
        f"the bank had 220, and the ledger {paid}; the cancellation was told {told}; listed: {t.listed()}",
    )


main(scenario)
