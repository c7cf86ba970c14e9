"""300 of a hold of 500 is captured. A retry asks for the same capture with releases_rest. It must not finish as if the
other 200 had been released.

In the control the first capture has released the rest."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    t.step("hold", PAY, 500, "HOLD")
    t.begin("capture")
    t.make(PAY, 300, "CAPTURE", releases_rest=CONTROL)
    t.begin("capture")
    told, finish = gist(t.claim(PAY, 300, "CAPTURE", releases_rest=True)), gist(t.act("Finish"))
    held = t.money()[1]
    return told == "ok" and held, f"the retry is {told}, and its Finish {finish}; held: {held}; listed: {t.listed()}"


main(scenario)
