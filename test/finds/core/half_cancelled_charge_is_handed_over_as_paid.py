"""A room of 400 is paid. Another step cancels the charge, and only 300 goes back: KEPT with 100. The paying step must no
longer be told "done", and a new step's charge of 400 must not be handed the old one as if it stood.

In the control all 400 go back."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 400)
    charge = t.step("pay", PAY, 400, "CHARGE", needs=FOR_ROOMS)
    t.begin("other-card")
    t.resolve(charge, "CANCEL")
    t.work("CANCEL", "CANCELLED" if CONTROL else "KEPT", amount=0 if CONTROL else 100)
    again = gist(t.try_begin("pay"))
    t.begin("collect")
    answer = t.claim(PAY, 400, "CHARGE", needs=FOR_ROOMS)
    handed = gist(answer) == "ok" and not answer.get("differs")
    return (
        again == "done" or handed,
        f"{t.money()[0]} of 400 is paid; its step is {again}; handed over as the same call: {handed}; listed: {t.listed()}",
    )


main(scenario)
