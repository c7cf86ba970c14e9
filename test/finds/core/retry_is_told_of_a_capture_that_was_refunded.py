"""A step holds 500, captures 300, replaces that sale with a hold of 600, releases that and dies. Its retry holds 500,
captures 300 and releases the rest. Nothing is paid, so it must not finish as if 300 were.

In the control the retry releases nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    calls = [(500, "HOLD"), (300, "CAPTURE"), (600, "HOLD"), (0, "RELEASE")]
    t.begin("pay")
    for call in calls:
        t.make(PAY, *call, differs="REPLACE")
    t.begin("pay")
    told = [gist(t.claim(PAY, *calls[n], differs="REPLACE")) for n in ([0, 1] if CONTROL else [0, 1, 3])]
    finish, (paid, _) = gist(t.act("Finish")), t.money()
    return {*told, finish} == {
        "ok"
    } and paid != 300, f"its calls are {told}, its finish {finish}, and {paid} is paid; listed: {t.listed()}"


main(scenario)
