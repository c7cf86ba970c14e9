"""A charge of 300 has 80 refunded. Its cancellation fails, and a person writes the other 220 off. The refund of 80
then fails too, and must be listed.

In the control nobody has settled the charge."""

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
    t.due(t.report(charge, "UNDO_FAILED"), "ok")
    if not CONTROL:
        t.due(t.say(refund, "KEPT"), "ok")
    t.due(t.report(refund, "ENDED"), "ok")
    return not t.listed(), f"the refund has failed, and {t.money()[0]} is paid; listed: {t.listed()}"


main(scenario)
