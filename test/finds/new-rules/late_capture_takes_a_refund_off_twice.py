"""A room's charge has a refund of 20, and a step cancels it. A new hold is captured in three: 100 for the room, 200 for a flight,
and the room's other 200. The first is granted 80, is voided, and turns up after the second. A person keeps it.

Right: 480 is paid for the 500. In the control the first capture is on time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, intent
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.own_provider()
    t.step("room", ROOM, 300)
    t.step("flight", FLIGHT, 200)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("drop the card")
    t.cancel(charge)
    t.finish()
    t.begin("capture")
    t.make(PAY, 600, "HOLD")
    deposit = t.grant(PAY, 100, "CAPTURE", key="deposit", needs=FOR_ROOMS)
    if CONTROL:
        t.commit(deposit)
    else:
        t.act("Fail", token=deposit)
        t.due(t.say(deposit, "BARRED"), "ok")
    t.make(PAY, 200, "CAPTURE", key="flight", needs=[{"intent": intent("flight")}])
    t.finish()
    if not CONTROL:
        t.due(t.report(deposit, "CONFIRMED"), "ok")
        t.due(t.say(deposit, "KEPT"), "ok")
    t.step("capture the rest", PAY, 200, "CAPTURE", key="rest", needs=FOR_ROOMS)
    return t.money()[0] != 480 and not t.listed(), f"{t.money()[0]} is paid; listed: {t.listed()}"


main(scenario)
