"""The release of a hold of 500 is reported as failed. The 500 must count as held again, and neither its step nor a new
release may be told that it is done.

In the control 100 was captured first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    t.step("hold", PAY, 500, "HOLD")
    if CONTROL:
        t.step("capture", PAY, 100, "CAPTURE")
    t.due(t.report(t.step("release", PAY, 0, "RELEASE"), "ENDED"), "ok")
    redelivery = gist(t.try_begin("release"))
    t.begin("again")
    again, held = gist(t.claim(PAY, 0, "RELEASE")), t.money()[1]
    return (
        redelivery == "done" or again == "ok" or not held,
        f"a redelivery is {redelivery}, and a new release {again}; held: {held}; listed: {t.listed()}",
    )


main(scenario)
