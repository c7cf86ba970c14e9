"""A live step only checks a turn that would replace a room to which a later step has added a night. That must change
nothing.

In the control it sends the same call as a dry claim."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    early = t.begin("tidy")
    t.step("night", ROOM, 100, "ADD", key="night")
    wish = t.wish(ROOM, 200, differs="REPLACE")
    if CONTROL:
        t.due(t.ask("Claim", attempt=early, dry={}, **wish), "UNDONE")
    else:
        t.must("CheckTurn", attempt=early, calls=[{"claim": wish}])
    return t.listed(), f"listed: {t.listed()}"


main(scenario)
