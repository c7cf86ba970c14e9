"""A hold of 500 lapses while its capture is pending, and the capture then fails. Nothing is held or paid. A step that
asks for a new hold of 500 must not be handed the old one.

In the control the two events come in the other order."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    hold = t.step("hold", PAY, 500, "HOLD", needs=FOR_ROOMS)
    t.begin("capture")
    capture = t.commit(t.grant(PAY, 300, "CAPTURE"), pending=True)
    t.finish()
    for part in (capture, hold) if CONTROL else (hold, capture):
        t.due(t.report(part, "ENDED"), "ok")
    redelivery = gist(t.try_begin("hold"))
    t.begin("again")
    again = gist(t.claim(PAY, 500, "HOLD", needs=FOR_ROOMS, differs="REPLACE"))
    return (
        again == "ok" or redelivery == "done",
        f"paid and held: {t.money()}; a redelivery is {redelivery}, and a new hold {again}; listed: {t.listed()}",
    )


main(scenario)
