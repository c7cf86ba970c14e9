"""200 of a hold is captured, and support captures 130 more by hand. That event comes after a cancel, which lists the
sale. The cancel's 200 then fail, and a second cancel returns them. The 130 must go back too, or stay listed.

In the control the first cancel does not fail."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    sale = t.step("hold", PAY, 400, "HOLD")
    t.step("capture", PAY, 200, "CAPTURE")
    t.begin("cancel")
    t.cancel(sale)
    t.finish()
    t.due(t.report(sale, "CONFIRMED", "CAPTURE", "cap_2", amount=130), "ok")
    if not CONTROL:
        t.due(t.report(sale, "UNDO_FAILED", amount=200), "ok")
        t.begin("again")
        t.cancel(sale)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return told != 330 and not t.listed(), f"{told} of 330 went back; listed: {t.listed()}"


main(scenario)
