"""A capture of 300 turns up late, beside one of 50, and a person keeps it. A step refunds 350. The late capture then fails.

Right: the customer has got back 300 more than was taken, so something is listed. Refusing the refund is right too.
In the control the capture is on time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL
from story import PAY, main, token


def scenario(t):
    t.own_provider()
    t.begin("pay")
    t.make(PAY, 500, "HOLD")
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
    t.begin("refund")
    if (answer := t.claim(PAY, 350, "REFUND", key="all")).get("granted"):
        t.commit(token(answer))
    t.finish()
    t.due(t.report(room, "ENDED"), "ok")
    return t.money()[0] < 0 and not t.listed(), f"paid and held: {t.money()}; listed: {t.listed()}"


main(scenario)
