"""A retry is handed an earlier attempt's room, and pays by the prices that it chose. In the control it chooses the same room."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *


def when_its_believed_total_equals_the_kept_rooms_price(t):
    ann = 600 if CONTROL else 300
    t.dies("s", t.book(ANN, 600)), t.step("s", t.book(ANN, ann), t.book(BOB, 300), t.pay("charge", ann + 300, ROOMS))


def when_it_catches_differs_and_keeps_the_room(t):
    price = 450 if CONTROL else 900

    def book():
        try:
            t.book(ANN, price, "refuse")()
        except il.Differs:
            il.Attempt.current().keep(t.effect(ANN).token)

    t.dies("s", t.book(ANN, 450)), t.step("s", book, t.pay("charge", price, ANN))


def when_it_pays_first_and_is_handed_the_old_charge(t):
    price = 450 if CONTROL else 900
    (
        t.dies("s", t.pay("charge", 450, if_differs="keep")),
        t.step("s", t.pay("charge", price, if_differs="keep"), t.book(ANN, price)),
    )


main(
    lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], silently_wrong)
)
