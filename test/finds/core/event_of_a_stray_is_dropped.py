"""A charge of 300 shows only after its bound. Support sees it before a recheck does, and refunds 200 by hand. The
event is sent until it has a final answer. The stray's cancel must be told that 100 is paid, or be listed.

In the control the ledger hears of the charge first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    def event():
        return gist(t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=200))

    t.own_provider(late_call_bound_ms=500)
    t.begin("pay")
    charge = t.grant(PAY, 300, "CHARGE")
    t.act("Fail", token=charge)
    t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    t.finish()
    if CONTROL:
        t.report(charge, "CONFIRMED")
    answer = event()
    t.report(charge, "CONFIRMED")
    t.work("CANCEL", "CANCELLED")
    told = int(t.last_chore["claim"]["part"]["paid"])
    if answer == "UNRESOLVED":
        event()
    return (
        told != 100 and not t.listed(),
        f"the event was {answer}; the cancel refunded {told} of 100; listed: {t.listed()}",
    )


main(scenario)
