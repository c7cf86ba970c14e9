"""A refund of 80 from 300 shows only after its bound. The bank's event for it comes before any recheck finds its
token. The bank has 220, and so must the ledger once a person has kept what is listed.

In the control the token is found first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    t.own_provider(late_call_bound_ms=500)
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("refund")
    refund = t.grant(PAY, 80, "REFUND", key="return-1")
    t.act("Fail", token=refund)
    t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    if not CONTROL:
        t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=80)
    t.report(refund, "CONFIRMED", receipt=encoded('{"id":"re_1"}'))
    t.say(refund, "KEPT")
    t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=80)
    return t.money()[0] != 220, f"the bank has 220, and the ledger {t.money()[0]}; listed: {t.listed()}"


main(scenario)
