"""A stay moves from nights 1 to 3 to nights 2 to 4. The hotel reports that the move has failed, while a refund of that
stay is under way. Night 1 must not be granted again. With --later, night 5 has been added instead, and nothing is
under way.

In the control the refund has been committed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import main


def scenario(t):
    def nights(*span):
        return intent("lodging", "ann", span)

    room = t.step("hotel", nights(1, 4), 300)
    move = t.step("move", nights(2, 5), 30, "ADD", key="move", of=room, releases_rest=True)
    t.begin("next")
    if CONTROL:
        t.make(nights(2, 5), 20, "REFUND", key="noise")
    elif "--later" in sys.argv:
        t.make(nights(2, 6), 100, "ADD", key="late", of=room)
    else:
        t.grant(nights(2, 5), 20, "REFUND", key="noise")
    t.due(t.report(move, "ENDED"), "ok")
    t.begin("elsewhere")
    told = gist(t.claim(nights(1, 2), 90))
    return told == "granted", f"the hotel has night 1, and another claim for it is {told}; listed: {t.listed()}"


main(scenario)
