"""A step pays before it books, so its charge has no needs. Its retry chooses another price. In the control it chooses the same."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *

NEW = 450 if CONTROL else 900


def when_the_charge_is_replaced_and_the_room_is_kept(t):
    t.dies("s", t.pay("charge", 450, if_differs="replace"), t.book(ANN, 450))
    t.step("s", t.pay("charge", NEW, if_differs="replace"), t.book(ANN, NEW))


def when_the_charge_is_kept_and_a_flight_has_its_own(t):
    fare = il.Intent("fare")
    t.dies("s", t.pay("charge", 450, if_differs="keep"))
    t.step(
        "s",
        t.pay("charge", NEW, if_differs="keep"),
        t.book(ANN, NEW),
        t.book(FLIGHT, 40),
        t.pay("charge", 40, FLIGHT, slot=fare),
    )


def when_a_third_attempt_goes_back_to_the_first_price(t):
    t.dies("s", t.pay("charge", 450, if_differs="keep"))
    t.dies("s", t.pay("charge", NEW, if_differs="keep"), t.book(ANN, NEW))
    t.step("s", t.pay("charge", 450, if_differs="keep"), t.book(ANN, 450))


def when_the_kept_payment_is_a_captured_hold(t):
    t.dies("s", t.pay("hold", 450, if_differs="keep"), t.pay("capture", 450))
    t.step("s", t.pay("hold", NEW, if_differs="keep"), catching(il.Differs, t.pay("capture", NEW)), t.book(ANN, NEW))


main(
    lambda ledger: tell(ledger, [f for name, f in list(globals().items()) if name.startswith("when_")], silently_wrong)
)
