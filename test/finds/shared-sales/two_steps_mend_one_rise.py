"""A paid room rises by 150. Two overlapping steps that book nothing each pay the rise, one with tax. In the control both add 150."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def mend(t, charged, first, second):
    paid_room(t, charged), t.step("move", t.book(ANN, 450))
    t.step(
        "a",
        meanwhile(t, "b", t.pay("add", first, ANN, key="b")),
        t.pay("add", first if CONTROL else second, ANN, key="a"),
    )


def when_the_second_has_tax(t):
    mend(t, 300, 150, 165)


def when_the_first_has_tax(t):
    mend(t, 330, 165, 150)


def when_the_first_makes_the_total_the_price(t):
    mend(t, 330, 120, 150)


main(
    lambda ledger: tell(
        ledger,
        [f for name, f in list(globals().items()) if name.startswith("when_")],
        lambda e: e.paid > 500 and silently_wrong(e),
    )
)
