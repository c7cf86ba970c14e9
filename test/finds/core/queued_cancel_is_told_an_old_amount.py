"""80 of a charge of 300 is refunded, and a step cancels the rest. While the bank is down, that refund is reported as
failed. The cancel that goes out 5 s later must be told that 300 is paid.

In the control the report comes just before the step cancels."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    refund = t.step("refund", PAY, 80, "REFUND", key="noise")
    if CONTROL:
        t.report(refund, "ENDED")
    t.begin("call-off")
    t.resolve(charge, "CANCEL")
    t.work("CANCEL", "UNKNOWN")
    time.sleep(2)
    t.due(t.report(refund, "ENDED"), "ok")
    time.sleep(5)
    paid, _ = t.money()
    t.work("CANCEL", "CANCELLED")
    told = int(t.last_chore["claim"]["part"]["paid"])
    return (
        told != paid,
        f"{paid} was paid, and the cancel refunded {told}; the ledger now has {t.money()[0]}; listed: {t.listed()}",
    )


main(scenario)
