"""A move off the exclusive night 1 is pending, and a step asks to cancel the stay. The move fails meanwhile, and the
hotel then keeps the stay. No other trip may have been granted night 1.

In the control the move fails after the hotel's answer."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import main


def scenario(t):
    def nights(*span):
        return intent("lodging", "ann", span)

    room = t.step("hotel", nights(1, 4), 300, exclusive=True)
    t.begin("move")
    move = t.commit(t.grant(nights(2, 5), 30, "ADD", key="move", of=room, releases_rest=True), pending=True)
    t.finish()
    t.begin("cancel")
    t.due(t.resolve(move, "CANCEL"), "UNRESOLVED")
    if CONTROL:
        t.work("CANCEL", "KEPT")
    t.due(t.report(move, "ENDED"), "ok")
    time.sleep(1.5)
    other = t.beside("other")
    other.begin("hotel")
    told = gist(other.claim(nights(1, 2), 90, exclusive=True))
    if not CONTROL:
        t.work("CANCEL", "KEPT")
    return told == "granted", f"the hotel has night 1, and another trip's claim is {told}; listed: {t.listed()}"


main(scenario)
