"""A charge of 300 has a refund of 80, and is cancelled by one of 220. The card is closed, so both fail. The events come in
order: the 80 has failed, the 220 was made, the 220 has failed. A step then cancels again.

Right: that cancellation is told 300. The control leaves out the second event."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    t.own_provider()
    charge = t.step("pay", PAY, 300, "CHARGE")
    refund = t.step("goodwill", PAY, 80, "REFUND", key="noise")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    t.due(t.report(refund, "ENDED"), "ok")
    if not CONTROL:
        t.due(t.report(charge, "CONFIRMED", "REFUND", "re_2", amount=220, receipt=encoded("re_2")), "ok")
    t.due(t.report(charge, "UNDO_FAILED", receipt=encoded("re_2")), "ok")
    paid = t.money()[0]
    t.begin("cancel again")
    told = t.cancel_again(charge)
    return (
        told not in (300, None),
        f"the bank had 300, and the ledger {paid}; the cancellation was told {told}; listed: {t.listed()}",
    )


main(scenario)
