"""A refund of 80 from 300 shows at a lookup provider only after its bound. It is a DUPLICATE, and a person keeps it. The
same key must not make a second call, and a cancel must be told that 220 is paid.

In the control the refund shows in time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    t.own_provider(late_call_bound_ms=500)
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("refund")
    refund = t.grant(PAY, 80, "REFUND", key="return-1")
    t.act("Fail", token=refund)
    if not CONTROL:
        t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    t.report(refund, "CONFIRMED")
    t.due(t.say(refund, "KEPT"), "ok")
    t.begin("again")
    again = gist(t.claim(PAY, 80, "REFUND", key="return-1", dry={}))
    t.cancel(charge)
    told = int(t.last_chore["claim"]["part"]["paid"])
    return (
        again == "granted" or told != 220,
        f"the same key is {again}; a cancel refunded {told}, which leaves {t.money()[0]}; listed: {t.listed()}",
    )


main(scenario)
