"""A step books a flight of 200. Before it pays, another adds the 200 with no needs. In the control that add names the flight."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def other_add(t):
    return t.pay("add", 200, *[FLIGHT] * CONTROL, key="b")


def when_the_other_step_was_handed_that_flight(t):
    paid_room(t)
    t.step(
        "a",
        t.book(FLIGHT, 200),
        meanwhile(t, "b", t.book(FLIGHT, 200), other_add(t)),
        t.pay("add", 200, FLIGHT, key="a"),
    )


def when_it_was_killed_and_another_paid_what_was_open(t):
    paid_room(t), t.dies("a", t.book(FLIGHT, 200)), t.step("b", other_add(t))
    t.step("a", t.book(FLIGHT, 200), t.pay("add", 200, FLIGHT, key="a"))


main(
    lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], silently_wrong)
)
