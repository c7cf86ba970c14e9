"""A room of 300 and a flight of 200 are paid. A step drops the flight, and fails. A chat refunds 220: the flight, and 20 for the trouble.
The step's retry sees that, and finishes with `leave_unfounded`. A later step takes a room of 450, and asks to charge that.

Right: the charge is CONFLICT and asks for `net`, or is granted 430. In the control the step finishes before the refund."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded, gist, intent
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main, token


def scenario(t):
    t.own_provider()
    t.step("room", ROOM, 300)
    flight = t.step("flight", FLIGHT, 200)
    t.step("pay", PAY, 500, "CHARGE", needs=[*FOR_ROOMS, {"intent": intent("flight")}])
    t.begin("drop the flight")
    t.cancel(flight)
    if CONTROL:
        t.finish(leave_unfounded=True)
    t.act("Release")
    t.step("chat", PAY, 220, "REFUND", key="flight")
    if not CONTROL:
        t.begin("drop the flight")
        t.due(t.resolve(flight, "CANCEL"), "ok")
        t.finish(leave_unfounded=True)
    t.begin("better room")
    t.make(ROOM, 450, "BOOK", "REPLACE", request=encoded("suite"))
    if not (answer := t.claim(PAY, 450, "CHARGE", "SWAP", needs=FOR_ROOMS)).get("granted"):
        return False, f"the charge is {gist(answer)}"
    t.commit(token(answer))
    t.work("CANCEL", "CANCELLED")
    t.finish()
    return t.money()[0] != 430 and not t.listed(), f"{t.money()[0]} is paid; listed: {t.listed()}"


main(scenario)
