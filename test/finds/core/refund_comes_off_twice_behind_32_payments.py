"""A room of 300 is paid, and 20 is refunded. A step splits the charge into two of 150 at once, after 32 guests have
each been charged a tip. The refund must come off only one of the two.

In the control there are 30 tips."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import FOR_ROOMS, PAY, ROOM, main, token


def scenario(t):
    t.step("hotel", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("refund", PAY, 20, "REFUND", key="noise")
    t.begin("split")
    t.cancel(charge)
    under_way = [t.grant(intent("payment", f"tip-{n}"), 1, "CHARGE") for n in range(30 if CONTROL else 32)]
    halves = [t.claim(intent("payment", card), 150, "CHARGE", needs=FOR_ROOMS) for card in ("visa", "amex")]
    for made in [token(half) for half in halves if "claim" in half] + under_way:
        t.commit(made)
    told = [half["claim"]["amount"] if "claim" in half else gist(half) for half in halves]
    return told == ["130", "130"], f"the halves were {told}; listed: {t.listed()}"


main(scenario)
