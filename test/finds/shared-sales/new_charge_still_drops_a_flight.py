"""A flight was paid without needs, and a new charge leaves it out. In the control the new charge has all in it."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def new_card(t, amount, whole, *needs):
    t.step("card", t.pay("charge", whole if CONTROL else amount, *needs, what="amex", if_differs="replace"))


def fly(t, what=FLIGHT, price=200):
    t.step(what.kind, t.book(what, price), t.pay("add", price, key=what.kind))


def when_the_old_charge_had_a_discount(t):
    t.step("book", t.book(ANN, 300), t.book(FLIGHT, 200), t.pay("charge", 480)), new_card(t, il.total, 500, ROOMS)


def when_one_surplus_passes_for_two_bookings(t):
    paid_room(t), fly(t), fly(t, il.Intent("car"), 150), new_card(t, 500, 650, ROOMS)


def when_the_new_charge_has_no_needs(t):
    paid_room(t), fly(t), new_card(t, 300, 500)


def when_the_add_came_before_its_flight(t):
    paid_room(t), t.step("fly", t.pay("add", 200, key="fly"), t.book(FLIGHT, 200)), new_card(t, il.total, 500, ROOMS)


main(
    lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], silently_wrong)
)
