"""Right programs that 0.9.0 leaves alone. The control leaves out the replacing charge, the other price, or the payment without needs."""
# ruff: noqa: F403, F405, E731

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *

FARE = il.Intent("fare")


def when_a_spa_of_120_follows_a_paid_move(t):
    paid_room(t)
    t.step(
        "move",
        t.book(ANN, 450),
        t.pay("add", 150, ROOMS, key="rise") if CONTROL else t.pay("charge", il.total, ROOMS, if_differs="replace"),
    )
    t.step("spa", t.pay("add", 120, ANN, key="spa"))


def when_damage_of_250_follows_a_new_card(t):
    paid_room(t)
    CONTROL or t.step("card", t.pay("charge", il.total, ROOMS, what="amex", if_differs="replace"))
    t.step("damage", t.pay("add", 250, ANN, key="damage"))


def when_a_retry_keeps_room_and_charge_and_books_a_flight(t):
    new = 450 if CONTROL else 900
    t.dies("s", t.book(ANN, 450), t.pay("charge", 450, if_differs="keep"))
    t.step("s", t.book(ANN, new), t.pay("charge", new, if_differs="keep"), t.book(FLIGHT, 200))
    t.step("pay", t.pay("charge", il.total, FLIGHT, slot=FARE))


def when_a_charge_is_split_into_exact_ones(t):
    t.step("book", t.book(ANN, 300), t.book(FLIGHT, 200), t.pay("charge", 500))
    t.step(
        "split",
        t.pay("charge", il.total, ROOMS, what="amex", if_differs="replace"),
        t.pay("charge", 200, *[FLIGHT] * CONTROL, slot=FARE),
    )


def when_a_kept_room_was_refused_at_the_same_price(t):
    other = lambda: t.make(ANN, "book", 450, "ann@450" if CONTROL else "another hotel", if_differs="refuse")
    t.dies("s", t.book(ANN, 450))
    t.step(
        "s",
        catching(il.Differs, other),
        lambda: il.Attempt.current().keep(t.effect(ANN).token),
        t.pay("charge", 495, ANN),
    )


main(lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], troubled))
