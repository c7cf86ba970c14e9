"""A sale has a flight in it that its needs do not name. A wrong add for the room then seems to keep the sale's "tax". In the control the add is exact."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def when_a_cancelled_room_takes_the_flights_money_too(t):
    paid_room(t), t.step("fly", t.book(FLIGHT, 200), t.pay("add", 200, key="fly"))
    t.step("cancel", t.cancel(ANN), t.pay("add", -300 if CONTROL else -500, key="back"))


def when_the_flight_was_in_the_charge(t):
    t.step("book", t.book(ANN, 300), t.book(FLIGHT, 200), t.pay("charge", 500, ROOMS))
    t.step("cancel", t.cancel(ANN), t.pay("add", -300 if CONTROL else -500, key="back"))


def when_a_move_adds_the_whole_new_price(t):
    t.step("book", t.book(ANN, 200), t.book(FLIGHT, 200), t.pay("charge", 400, ROOMS))
    t.step("move", t.book(ANN, 400), t.pay("add", 200 if CONTROL else 400, ANN, key="rise"))


main(
    lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], silently_wrong)
)
