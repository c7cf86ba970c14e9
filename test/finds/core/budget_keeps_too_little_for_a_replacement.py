"""On a budget of 1,000, a room of 300 is cancelled for one of 600. A parallel step asks for a flight of 700 meanwhile.
In either order of the two steps, the traveller has a room.

In the control the limit is an account."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FLIGHT, ROOM, main, token


def scenario(t):
    t.of_task("SetTask", budgets=dict(card=1000))
    limit = dict(accounts=t.account(1000)) if CONTROL else dict(budget="card")
    t.step("hotel", ROOM, 300, **limit)
    wish = t.wish(ROOM, 600, differs="REPLACE", attempt=t.begin("change"), **limit)
    t.due(t.act("Claim", **wish), "UNRESOLVED")
    t.work("CANCEL", "CANCELLED")
    t.begin("flight")
    if (flight := t.claim(FLIGHT, 700, **limit)).get("granted"):
        t.commit(token(flight))
    told = gist(t.act("Claim", **wish))
    return told != "granted", f"the flight is {gist(flight)}, and the new room {told}; listed: {t.listed()}"


main(scenario)
