"""Ann has nights 1 to 3. An `add` for nights 1 to 4 does not name its sale with `of`. It must be refused, or hold night 4.

In the control it names the sale."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import ROOM, main, token


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    t.begin("longer")
    added = t.claim(intent("lodging", "ann", (1, 5)), 100, "ADD", key="night-4", of=room if CONTROL else "")
    if not added.get("granted"):
        return False, f"the add is {gist(added)}"
    t.commit(token(added))
    t.finish()
    t.begin("other-hotel")
    told = gist(t.claim(intent("lodging", "ann", (4, 5)), 120))
    return told == "granted", f"the add is made, and another room for night 4 is {told}; listed: {t.listed()}"


main(scenario)
