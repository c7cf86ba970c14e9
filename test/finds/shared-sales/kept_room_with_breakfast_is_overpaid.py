"""A retry asks for a room of 900, is handed one of 450, adds breakfast, and charges 930. In the control it asks for the same room."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def when_it_has_added_breakfast(t):
    price = 450 if CONTROL else 900
    t.dies("s", t.book(ANN, 450))
    t.step("s", t.book(ANN, price), lambda: t.make(ANN, "add", 30, key="breakfast"), t.pay("charge", price + 30, ROOMS))


main(lambda ledger: tell(ledger, [when_it_has_added_breakfast], silently_wrong))
