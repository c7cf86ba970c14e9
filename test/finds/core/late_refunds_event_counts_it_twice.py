"""A refund of 80 from 300 shows only after its bound, and after another of 10. It is a DUPLICATE, and a person keeps
it. The bank's event for it then comes, with the id in its receipt. The bank has 210, and so must the ledger.

In the control the refund shows before the other one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded
from story import PAY, main


def scenario(t):
    t.own_provider(late_call_bound_ms=500)
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("refund")
    refund, receipt = t.grant(PAY, 80, "REFUND", key="return-1"), encoded('{"id":"re_1"}')
    t.act("Fail", token=refund)
    t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    if CONTROL:
        t.report(refund, "CONFIRMED", receipt=receipt)
        t.due(t.resolve(refund, "ADOPT"), "ok")
    t.make(PAY, 10, "REFUND", key="return-2")
    t.finish()
    if not CONTROL:
        t.report(refund, "CONFIRMED", receipt=receipt)
        t.due(t.say(refund, "KEPT"), "ok")
    t.due(t.money()[0], 210)
    t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=80)
    return t.money()[0] != 210, f"the bank has 210, and the ledger {t.money()[0]}; listed: {t.listed()}"


main(scenario)
