"""A refund of 80 from 300 shows only after its bound. Its event is recorded, then its token is found, and a person keeps it.
A step then asks to refund 300.

Right: that is refused, since 220 is paid. In the control the token is never found."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded, gist
from story import PAY, main, token


def scenario(t):
    t.own_provider(late_call_bound_ms=500)
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("refund")
    refund = t.grant(PAY, 80, "REFUND", key="return-1")
    t.act("Fail", token=refund)
    t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    t.due(t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=80), "ok")
    if not CONTROL:
        t.due(t.report(refund, "CONFIRMED", receipt=encoded('{"id":"re_1"}')), "ok")
        t.say(refund, "KEPT")
    t.begin("refund it all")
    if gist(answer := t.claim(PAY, 300, "REFUND", key="all")) == "granted":
        t.commit(token(answer))
    return gist(answer) == "granted", f"a refund of 300 is {gist(answer)}; paid: {t.money()[0]}; listed: {t.listed()}"


main(scenario)
