"""A charge of 300 is cancelled. Events then tell that support has refunded 80, that this refund has failed, and that the
cancellation has too. The second has no amount, which the manual allows. A step cancels again.

Right: that cancellation is told 300. In the control the second event has its amount."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    t.own_provider()
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    t.due(t.report(charge, "CONFIRMED", "REFUND", "re_2", amount=80), "ok")
    t.due(t.report(charge, "ENDED", "REFUND", "re_2", **dict(amount=80) if CONTROL else {}), "ok")
    t.due(t.report(charge, "UNDO_FAILED", receipt=encoded("re_1")), "ok")
    t.begin("cancel again")
    told = t.cancel_again(charge)
    return told not in (300, None), f"the bank had 300, and the cancellation was told {told}; listed: {t.listed()}"


main(scenario)
