"""A charge of 300 has 80 refunded and 100 added. Its cancel makes refunds of 220 and 100, whose events are recorded.
That of 220 then fails. The next cancel must be told that 220 is paid.

In the control those events do not come."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    sale = t.step("pay", PAY, 300, "CHARGE")
    t.step("refund", PAY, 80, "REFUND", key="return-1")
    t.step("bag", PAY, 100, "ADD", key="bag")
    t.begin("cancel")
    t.cancel(sale)
    t.finish()
    for key, amount in () if CONTROL else (("re_1", 220), ("re_2", 100)):
        t.due(t.report(sale, "CONFIRMED", "REFUND", key, amount=amount), "ok")
    t.due(t.report(sale, "UNDO_FAILED", amount=220, receipt=encoded('{"id":"re_1"}')), "ok")
    t.begin("again")
    told = t.cancel_again(sale)
    return told not in (220, None), f"the second cancel refunded {told} of 220; listed: {t.listed()}"


main(scenario)
