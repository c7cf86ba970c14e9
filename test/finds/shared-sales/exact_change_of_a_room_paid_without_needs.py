"""No fault and no overlap. A room was paid by an add or a capture with no needs. A later step changes it, and moves the exact difference.
In the control the first payment names its room."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def captured(t):
    t.step("hold", t.pay("hold", 9000))
    t.step("book", t.book(ANN, 620), t.pay("capture", 620, *[ANN] * CONTROL, key="ann"))


def added(t):
    t.step("book", t.book(ANN, 210), t.pay("charge", 210))
    t.step("cy", t.book(CY, 450), t.pay("add", 450, *[CY] * CONTROL, key="cy"))


def when_a_captured_room_gets_cheaper(t):
    captured(t), t.step("move", t.book(ANN, 300), t.pay("add", -320, key="fall"))


def when_a_captured_room_gets_a_night(t):
    captured(t), t.step("night", lambda: t.make(ANN, "add", 100, key="night"), t.pay("capture", 100, key="night"))


def when_an_added_room_gets_cheaper(t):
    added(t), t.step("move", t.book(CY, 210), t.pay("add", -240, key="fall"))


def when_an_added_room_gets_a_night_that_names_it(t):
    added(t), t.step("night", lambda: t.make(CY, "add", 100, key="night"), t.pay("add", 100, CY, key="night"))


main(lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], troubled))
