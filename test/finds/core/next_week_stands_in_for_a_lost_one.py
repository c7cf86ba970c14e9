"""The hotel ends a stay of nights 1 to 7. Another step books nights 7 to 13. Six nights have no room, so the stay must
still be LOST.

In the control the new stay is a night shorter."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, intent
from story import main


def scenario(t):
    t.report(t.step("porto", intent("lodging", "ann", (1, 8)), 700), "ENDED")
    t.step("lisbon", intent("lodging", "ann", (7, 13 if CONTROL else 14)), 700)
    return not t.listed(), f"six nights have no room; listed: {t.listed()}"


main(scenario)
