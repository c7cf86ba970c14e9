"""A charge of 300 is cancelled twice, for a fee of 50. Both refunds fail, and each event has its own refund's id. The
charge still stands, so 300 is paid, and its slot must not be granted again.

In the control it is cancelled once."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist
from story import PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    for refund in ["re_1"] if CONTROL else ["re_1", "re_2"]:
        t.begin("call-off")
        t.cancel(charge, amount=50, receipt=encoded(refund))
        t.due(t.report(charge, "UNDO_FAILED", receipt=encoded(refund)), "ok")
    paid, _ = t.money()
    t.begin("pay-again")
    told = gist(t.claim(PAY, 300, "CHARGE"))
    return (
        paid != 300 or told == "granted",
        f"the bank has 300 and the ledger {paid}; a new charge is {told}; listed: {t.listed()}",
    )


main(scenario)
