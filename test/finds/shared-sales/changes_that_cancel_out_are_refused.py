"""Ann moves up by 50 and Bob down by 50, and each worker is killed before it moves the money. Cy then pays for her room. In the control Bob moves down by 40."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


FALL = 40 if CONTROL else 50


def is_wrong(e):
    return troubled(e) or e.cost != e.paid


def when_each_captures_from_one_hold(t):
    t.step("hold", t.pay("hold", 5000))
    for room in ANN, BOB:
        t.step(room.subject, t.book(room, 300), t.pay("capture", 300, room, key=room.subject))
    up, down = (
        [t.book(ANN, 350), t.pay("capture", 50, ANN, key="up")],
        [t.book(BOB, 300 - FALL), t.pay("add", -FALL, BOB, key="down")],
    )
    t.dies("up", up[0]), t.dies("down", down[0])
    t.step("cy", t.book(CY, 200), t.pay("capture", 200, CY, key="cy"))
    for name, calls in ("up", up), ("down", down):
        any(not refused(t.step(name, *calls)) for _ in range(3))


main(lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], is_wrong))
