"""A step books the Ritz for 450, replaces it with the Inn for 300, adds a night of 100 and dies. Its retry stays with the
Ritz: it is handed that, adds the night and charges 550. The Ritz has gone, so the charge and the finish must be STALE.

In the control neither attempt adds a night."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist
from story import FOR_ROOMS, PAY, ROOM, main, token


def scenario(t):
    night = 0 if CONTROL else 100
    t.begin("trip")
    ritz = t.make(ROOM, 450, request=encoded("Ritz"), differs="REPLACE")
    t.make(ROOM, 300, request=encoded("Inn"), differs="REPLACE")
    if night:
        t.make(ROOM, night, "ADD", key="night")
    t.begin("trip")
    t.due(token(t.claim(ROOM, 450, request=encoded("Ritz"), differs="REPLACE")), ritz)
    if night and (told := gist(t.claim(ROOM, night, "ADD", key="night"))) != "ok":
        return False, f"the night is {told}"
    charge = t.claim(PAY, 450 + night, "CHARGE", needs=FOR_ROOMS)
    if not charge.get("granted"):
        return False, f"the charge is {gist(charge)}"
    t.commit(token(charge))
    finish = gist(t.act("Finish"))
    return (
        True,
        f"{t.money()[0]} is paid for a stay of {t.money('lodging')[0]}; the finish is {finish}; listed: {t.listed()}",
    )


main(scenario)
