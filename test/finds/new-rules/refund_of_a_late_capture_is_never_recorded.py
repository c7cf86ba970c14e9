"""A capture of 300 turns up late, beside one of 50, and a person keeps it. Support refunds 200 at the bank, whose event comes thrice.

Right: the ledger has 150 paid, or lists something. In the control the capture is on time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    t.own_provider()
    t.begin("pay")
    hold = t.make(PAY, 500, "HOLD")
    room = t.grant(PAY, 300, "CAPTURE", key="room")
    if CONTROL:
        t.commit(room)
    else:
        t.act("Fail", token=room)
        t.due(t.say(room, "BARRED"), "ok")
    t.make(PAY, 50, "CAPTURE", key="bar")
    t.finish()
    if not CONTROL:
        t.due(t.report(room, "CONFIRMED"), "ok")
        t.due(t.say(room, "KEPT"), "ok")
    told = [gist(t.report(hold, "CONFIRMED", "REFUND", "re_1", amount=200)) for _ in range(3)]
    paid, listed = t.money()[0], t.listed()
    return paid != 150 and not listed, f"the event was {told}, and {paid} is paid; listed: {listed}"


main(scenario)
